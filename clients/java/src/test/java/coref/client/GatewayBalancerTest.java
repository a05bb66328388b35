package coref.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class GatewayBalancerTest {
  private static final URI FAR = URI.create("http://far.example");
  private static final URI NEAR = URI.create("http://near.example");

  @Test
  void theNearestIsChosenUnlessItIsBusierOrHasFailed() {
    GatewayBalancer balancer = new GatewayBalancer(List.of(FAR, NEAR));
    balancer.setNearest(NEAR);

    assertThat(balancer.choose(Set.of())).isEqualTo(NEAR);
    balancer.done(NEAR);
    assertThat(balancer.choose(Set.of())).isEqualTo(NEAR);
    assertThat(balancer.choose(Set.of())).isEqualTo(FAR);
    balancer.done(NEAR);
    balancer.failed(NEAR);
    assertThat(balancer.choose(Set.of())).isEqualTo(FAR);
  }
}
