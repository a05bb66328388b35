package coref.distributor;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class EpochRateLimitTest {
  private long now = -7;

  @Test
  void afterALongBurstThereIsOneEpochASecond() {
    EpochRateLimit limit = new EpochRateLimit(() -> now);
    for (int epoch = 0; epoch < EpochRateLimit.BURST; epoch++) {
      assertThat(limit.published()).isZero();
    }
    long began = now;
    for (int epoch = 0; epoch < 100; epoch++) {
      long wait = limit.published();
      now += wait;
    }
    assertThat(NANOSECONDS.toSeconds(now - began)).isEqualTo(100);
  }
}
