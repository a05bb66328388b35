package coref.store.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import coref.store.snapshot.ErasureState.PurgePhase;
import coref.store.snapshot.ErasureState.PurgeProgress;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ErasureStateTest {
  private static final Duration WAIT = Duration.ofMillis(1000);

  /** Two erasures at 5000 and three at 5600, each followed by a purge that nobody has requested. */
  private final ErasureState twicePurged = purged(purged(ErasureState.NONE, 2, 5000), 3, 5600);

  private static ErasureState purged(ErasureState before, long erasures, long now) {
    ErasureState state = before.afterEpoch(erasures, 0, 0, now);
    return state.afterPurge(
        new PurgeProgress(state.applied(), now + 1, 0, PurgePhase.COPYING, 1, 9), 9);
  }

  @Test
  void eachPurgeIsDueInBackupsWhenItsOldestErasureHasWaited() {
    assertThat(twicePurged.dueInBackups(WAIT, 5999)).isZero();
    assertThat(twicePurged.dueInBackups(WAIT, 6000)).isEqualTo(2);
    assertThat(twicePurged.dueInBackups(WAIT, 6600)).isEqualTo(5);
    assertThat(twicePurged.dueInBackups(WAIT, 0)).as("a clock far behind").isEqualTo(5);
  }

  @Test
  void aRequestMakesAllEarlierErasuresDueButNoLaterOne() {
    ErasureState requested = twicePurged.afterEpoch(0, 0, 1, 5700);

    assertThat(requested.dueInBackups(WAIT, 5700)).isEqualTo(5);
    assertThat(purged(requested, 1, 5800).dueInBackups(WAIT, 5900)).isEqualTo(5);
  }

  @Test
  void aPurgeThatTheListHasNoRoomForIsDue() {
    ErasureState state = ErasureState.NONE;
    for (int i = 0; i < 40; i++) {
      state = purged(state, 1, 5000);
    }

    assertThat(state.dueInBackups(WAIT, 5000)).isEqualTo(8);
  }
}
