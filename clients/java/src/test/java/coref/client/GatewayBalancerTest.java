package coref.client;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class GatewayBalancerTest {
  private static final URI FAR = URI.create("http://far.example");
  private static final URI NEAR = URI.create("http://near.example");

  @Test
  void theNearestIsChosenUnlessItIsBusierOrHasFailed() {
    GatewayBalancer balancer = new GatewayBalancer(List.of(FAR, NEAR), () -> 0);
    balancer.setNearest(NEAR);

    assertThat(balancer.choose(Set.of())).isEqualTo(NEAR);
    balancer.done(NEAR);
    assertThat(balancer.choose(Set.of())).isEqualTo(NEAR);
    assertThat(balancer.choose(Set.of())).isEqualTo(FAR);
    balancer.done(NEAR);
    balancer.failed(NEAR);
    assertThat(balancer.choose(Set.of())).isEqualTo(FAR);
  }

  @Test
  void aGatewayThatKeepsFailingIsTriedEverLessOftenUntilItAnswers() {
    long[] second = {0};
    GatewayBalancer balancer =
        new GatewayBalancer(List.of(FAR, NEAR), () -> SECONDS.toNanos(second[0]));
    balancer.setNearest(NEAR);
    List<Long> failedAt = new ArrayList<>();

    for (; second[0] < 1020; second[0]++) {
      URI chosen = balancer.choose(Set.of());
      if (chosen.equals(NEAR) && (second[0] < 900 || second[0] >= 1000)) {
        failedAt.add(second[0]);
        balancer.failed(chosen);
      } else {
        balancer.answered(chosen);
      }
      balancer.done(chosen);
    }

    assertThat(failedAt).containsExactly(0L, 10L, 30L, 70L, 150L, 310L, 630L, 1000L, 1010L);
  }
}
