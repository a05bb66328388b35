package coref.distributor.backup;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import coref.common.WallClock;
import coref.store.snapshot.ErasureState;
import java.time.Duration;

/**
 * Says which erasures have to be gone from the backups. The backups from before a purge that nobody
 * has requested stay for as long as the deadline allows, since they undo a wrong load. See
 * journal/backups-outlast-a-purge.md.
 */
final class ErasureDeadline {
  private final Duration wait;

  /** The first confirmed time, less the monotonic clock's; or null. */
  private Long steadyOffset;

  /** The last tenth of the deadline is left for a new backup, and for a target that fails. */
  ErasureDeadline(Duration deadline) {
    this.wait = deadline.minus(deadline.dividedBy(10));
    var unused = dueErasures(ErasureState.NONE); // So that a later jump back is seen as one.
  }

  /** Counted from the founding of the service. A clock that is set back delays none. */
  synchronized long dueErasures(ErasureState state) {
    if (!WallClock.OF_PROCESS.isConfirmed()) {
      return state.dueInBackups(Duration.ofMillis(Long.MAX_VALUE), 0);
    }
    long now = WallClock.OF_PROCESS.millis();
    long monotonic = NANOSECONDS.toMillis(System.nanoTime());
    steadyOffset = steadyOffset == null ? now - monotonic : steadyOffset;
    return Math.max(
        state.dueInBackups(wait, now), state.dueInBackups(wait, steadyOffset + monotonic));
  }
}
