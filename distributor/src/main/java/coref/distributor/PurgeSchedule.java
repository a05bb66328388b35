package coref.distributor;

import coref.store.snapshot.ErasureState;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Says when a purge begins: on request, or once half of the deadline has passed, which leaves the
 * other half for failures and for nodes that are away.
 */
final class PurgeSchedule {
  /** A purge holds up the epochs, so one that fails is repeated ever more seldom. */
  private static final Duration FIRST_BACKOFF = Duration.ofSeconds(5);

  private static final int MAX_DOUBLINGS = 10;

  private final Duration deadline;
  private final LongSupplier nanos;
  private final LongSupplier wallMillis;
  private int failures;
  private long retryAt;

  PurgeSchedule(Duration deadline, LongSupplier nanos, LongSupplier wallMillis) {
    this.deadline = deadline;
    this.nanos = nanos;
    this.wallMillis = wallMillis;
  }

  boolean isDue(ErasureState state) {
    // A clock that was set back must not put the purge off for good.
    long waited = Math.abs(wallMillis.getAsLong() - state.waitingSince());
    return state.needsPurge()
        && (state.purgeRequested() || waited >= deadline.toMillis() / 2)
        && (!isFailing() || nanos.getAsLong() - retryAt >= 0);
  }

  boolean isFailing() {
    return failures > 0;
  }

  void failed() {
    retryAt = nanos.getAsLong() + (FIRST_BACKOFF.toNanos() << Math.min(failures++, MAX_DOUBLINGS));
  }

  void succeeded() {
    failures = 0;
  }
}
