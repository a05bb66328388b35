package coref.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LeaseClockTest {
  private long monotonicMillis = -5;
  private long wallMillis = 1_700_000_000_000L;
  private final LeaseClock clock =
      new LeaseClock(() -> MILLISECONDS.toNanos(monotonicMillis), () -> wallMillis);

  private long millisCounted(long monotonic, long wall) {
    long before = clock.read();
    monotonicMillis += monotonic;
    wallMillis += wall;
    return NANOSECONDS.toMillis(clock.read() - before);
  }

  @Test
  void itCountsASuspensionAlsoAfterTheWallClockWasSetBack() {
    assertThat(millisCounted(100, 101)).isEqualTo(100);
    assertThat(millisCounted(100, 60_099)).isEqualTo(60_100);
    assertThat(millisCounted(100, -3_600_000)).isEqualTo(100);
    assertThat(millisCounted(0, 5_000)).isEqualTo(5_000);
  }
}
