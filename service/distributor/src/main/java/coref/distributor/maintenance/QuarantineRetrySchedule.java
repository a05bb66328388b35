package coref.distributor.maintenance;

import coref.inference.schema.ResolutionState.QuarantineCounts;
import coref.store.ExponentialBackoff;
import coref.store.snapshot.EpochPointer;
import java.io.IOException;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Requests a retry of the quarantine now and then, with exponential backoff. So a mention that was
 * blamed for a flapping network, or for a bug that an upgrade has mended, leaves it unattended.
 */
public final class QuarantineRetrySchedule {
  public static final Duration FIRST_DELAY = Duration.ofMinutes(15);
  private static final ExponentialBackoff BACKOFF = new ExponentialBackoff(FIRST_DELAY, 7);

  private final EpochPointer pointer;
  private final LongSupplier clock;
  private long waitingSince;
  private int retries;

  /** The clock is monotonic, in nanoseconds. */
  public QuarantineRetrySchedule(EpochPointer pointer, LongSupplier clock) {
    this.pointer = pointer;
    this.clock = clock;
    this.waitingSince = clock.getAsLong();
  }

  /** Whether a request, its own or an operator's, calls for an epoch. */
  public boolean isDue(QuarantineCounts quarantine) throws IOException {
    long now = clock.getAsLong();
    if (quarantine.mentions() == 0) {
      retries = 0;
      waitingSince = now;
      return false;
    }
    if (quarantine.pending() > 0) {
      waitingSince = now;
    } else if (now - waitingSince >= BACKOFF.after(retries).toNanos()) {
      pointer.requests().requestRetry();
      retries++;
      waitingSince = now;
    }
    return pointer.requests().retryRequests() > quarantine.retryRequests();
  }
}
