package coref.node.election;

import static org.assertj.core.api.Assertions.assertThat;

import coref.coordination.process.StallMeter;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class StallingDistributorTest {
  private final AtomicLong nanos = new AtomicLong();
  private final StallMeter meter = new StallMeter(nanos::get);
  private final ResignationPolicy policy = new ResignationPolicy(Duration.ZERO, 0, nanos::get);
  private long attemptBeganAt;

  /** Whether the distributor resigns during so many ticks, each of which is so late. */
  private boolean resigns(int ticks, long lateMillis, boolean inEpoch) {
    boolean resigns = false;
    for (int i = 0; i < ticks; i++) {
      nanos.addAndGet(StallMeter.TICK.plusMillis(lateMillis).toNanos());
      meter.tick();
      attemptBeganAt = inEpoch ? attemptBeganAt : nanos.get();
      Duration atStake = Duration.ofNanos(nanos.get() - attemptBeganAt);
      resigns |= policy.reasonToMakeWay(meter.stalled(), atStake).isPresent();
    }
    return resigns;
  }

  @Test
  void aDistributorThatRunsATenthOfTheTimeResignsWithinFiveSeconds() {
    policy.onEpochBuilt();

    assertThat(resigns(1000, 0, false)).isFalse();
    assertThat(resigns(10, 400, true)).isTrue();
  }

  @Test
  void aBusyCoreOrSinglePausesAreNoReason() {
    policy.onEpochBuilt();

    for (int i = 0; i < 100; i++) {
      assertThat(resigns(10, 80, false)).isFalse();
      assertThat(resigns(1, 8000, false)).isFalse();
    }
  }

  @Test
  void aLongEpochIsGivenUpOnlyOnceTheStallsHaveCostAsMuch() {
    policy.onEpochBuilt();
    assertThat(resigns(600, 0, true)).isFalse();

    assertThat(resigns(120, 400, true)).isFalse();
    assertThat(resigns(120, 400, true)).isTrue();
  }

  @Test
  void epochsKeepComingIfEveryNodeStalls() {
    assertThat(resigns(1000, 400, true)).isFalse();
  }
}
