package coref.cluster.spark;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class MasterMainTest {
  @Test
  void onlyARecoveryThatDoesNotEndIsGivenUp() {
    int limit = MasterMain.MAX_CHECKS_IN_RECOVERY;
    AtomicInteger checks = new AtomicInteger();
    MasterMain.awaitStuckRecovery(() -> checks.incrementAndGet() != limit, Duration.ZERO);
    assertThat(checks).hasValue(2 * limit);
  }
}
