package coref.coordination.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StealMeterTest {
  private final StealMeter meter = new StealMeter();
  private long idle = 1000;
  private long stolen = 1_000_000;

  private void pass(int ticks, int stolenPercent) {
    for (int i = 0; i < ticks; i++) {
      idle += 100 - stolenPercent;
      stolen += stolenPercent;
      meter.record("cpu  7 0 3 %d 0 0 1 %d 99 0".formatted(idle, stolen), 1);
    }
  }

  @Test
  void itFollowsTheLastHalfMinuteAndNotTheTimeSinceBooting() {
    pass(2, 0);
    assertThat(meter.percent()).isZero();
    pass(30, 40);
    assertThat(meter.percent()).isBetween(36, 40);
    pass(30, 0);
    assertThat(meter.percent()).isLessThan(3);
  }

  @Test
  void idleCoresDoNotHideIt() {
    for (int tick = 1; tick <= 60; tick++) {
      meter.record("cpu  %d 0 0 %d 0 0 0 %d".formatted(100 * tick, 600 * tick, 100 * tick), 8);
    }
    assertThat(meter.percent()).isEqualTo(50);
  }

  @Test
  void aKernelWithoutThatColumnStealsNothing() {
    meter.record("cpu  1 2 3 4", 1);
    meter.record("cpu  2 3 4 500", 1);
    assertThat(meter.percent()).isZero();
  }
}
