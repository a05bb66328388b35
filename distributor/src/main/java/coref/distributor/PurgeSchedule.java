package coref.distributor;

import coref.store.snapshot.ErasureState;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Says when a purge takes its next step. It begins on request, or once half of the deadline has
 * passed, which leaves the other half for failures and for nodes that are away.
 *
 * <p>Time is taken from the monotonic clock. That does not tell a new distributor for how long the
 * service was down, and its wall clock may be wrong. So it begins the purges that it inherits soon
 * after it has taken over. The wall clock can only bring a purge forward, which is harmless.
 */
final class PurgeSchedule {
  /** A step that fails, or kills its distributor, is repeated ever more seldom. */
  private static final Duration FIRST_BACKOFF = Duration.ofSeconds(5);

  private static final int MAX_DOUBLINGS = 10;

  /** An hour in 30 days: time for the cluster to recover, and for the other nodes' restarts. */
  private static final int GRACES_IN_DEADLINE = 720;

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
      waitingSince = now - deadline.dividedBy(2).minus(grace(state)).toNanos();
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
            || now - waitingSince >= deadline.toNanos() / 2
            || waitedByWallClock(state) >= deadline.toMillis() / 2)
        && (failures == 0
            || now - failedAt >= FIRST_BACKOFF.toNanos() << Math.min(failures - 1, MAX_DOUBLINGS));
  }

  /** None if the clock is plainly wrong, or else frequent restarts could put the purge off. */
  private Duration grace(ErasureState state) {
    return waitedByWallClock(state) < 0 ? Duration.ZERO : deadline.dividedBy(GRACES_IN_DEADLINE);
  }

  private long waitedByWallClock(ErasureState state) {
    return wallMillis.getAsLong() - state.waitingSince();
  }
}
