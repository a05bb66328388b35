package coref.cluster.spark;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class SparkMasterMainTest {
  @Test
  void onlyARecoveryThatDoesNotEndIsGivenUp() {
    int limit = SparkMasterMain.MAX_CHECKS_IN_RECOVERY;
    AtomicInteger checks = new AtomicInteger();
    SparkMasterMain.awaitStuckRecovery(() -> checks.incrementAndGet() != limit, Duration.ZERO);
    assertThat(checks).hasValue(2 * limit);
  }
}
