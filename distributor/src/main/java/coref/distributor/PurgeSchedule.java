package coref.distributor;

import coref.store.snapshot.ErasureState;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Says when a purge takes its next step. It begins on request, or once half of the deadline has
 * passed, which leaves the other half for failures and for nodes that are away.
 *
 * <p>Time is taken from the monotonic clock. Only a new distributor looks at the wall clock, once,
 * since nothing else can tell for how long the service was down.
 */
final class PurgeSchedule {
  /** A step that fails, or kills its distributor, is repeated ever more seldom. */
  private static final Duration FIRST_BACKOFF = Duration.ofSeconds(5);

  private static final int MAX_DOUBLINGS = 10;

  private final Duration deadline;
  private final LongSupplier nanos;
  private final LongSupplier wallMillis;

  /** The state at the last call, or null. */
  private ErasureState seen;

  private long waitingSince;
  private long begunAt;
  private long failedAt;

  PurgeSchedule(Duration deadline, LongSupplier nanos, LongSupplier wallMillis) {
    this.deadline = deadline;
    this.nanos = nanos;
    this.wallMillis = wallMillis;
  }

  /** Call it with each state that is published. */
  boolean isDue(ErasureState state) {
    long now = nanos.getAsLong();
    if (seen == null) {
      long waited = Math.max(0, wallMillis.getAsLong() - state.waitingSince());
      waitingSince = now - Duration.ofMillis(Math.min(waited, deadline.toMillis())).toNanos();
      begunAt = waitingSince;
    } else if (!seen.needsPurge()) {
      waitingSince = now;
    } else if (state.rewritten() > seen.rewritten()) {
      waitingSince = begunAt;
    }
    if (state.purge() == null) {
      begunAt = now;
    }
    if (seen == null || state.purgeFailures() != seen.purgeFailures()) {
      failedAt = now;
    }
    seen = state;
    int failures = state.purgeFailures();
    return state.needsPurge()
        && (state.purge() != null
            || state.purgeRequested()
            || now - waitingSince >= deadline.toNanos() / 2)
        && (failures == 0
            || now - failedAt >= FIRST_BACKOFF.toNanos() << Math.min(failures - 1, MAX_DOUBLINGS));
  }
}
