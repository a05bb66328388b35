package coref.distributor.backup;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import coref.store.snapshot.ErasureState;
import java.time.Duration;

/**
 * Says which erasures have to be gone from the backups. The backups from before a purge that nobody
 * has requested stay for as long as the deadline allows, since they undo a wrong load. See
 * journal/backups-outlast-a-purge.md.
 */
final class ErasureDeadline {
  private final Duration wait;
  private final long startMillis = System.currentTimeMillis();
  private final long startNanos = System.nanoTime();

  /** The last tenth of the deadline is left for a new backup, and for a target that fails. */
  ErasureDeadline(Duration deadline) {
    this.wait = deadline.minus(deadline.dividedBy(10));
  }

  /** Counted from the founding of the service. A clock that is set back delays none. */
  long dueErasures(ErasureState state) {
    long steady = startMillis + NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    return Math.max(
        state.dueInBackups(wait, System.currentTimeMillis()), state.dueInBackups(wait, steady));
  }
}
