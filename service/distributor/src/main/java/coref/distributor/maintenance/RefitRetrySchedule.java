package coref.distributor.maintenance;

import coref.inference.schema.ResolutionState.ModelRef;
import coref.store.ExponentialBackoff;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Requests a refit some time after one was given up, or the search that was carried over, which its
 * review does again. Kills cannot be told from work that kills its process, so that work is only
 * put off. The snapshot has the count for the backoff, since each try may end this distributor.
 */
public final class RefitRetrySchedule {
  public static final Duration FIRST_DELAY = Duration.ofMinutes(1);

  /** It doubles twice for each time. */
  private static final ExponentialBackoff BACKOFF = new ExponentialBackoff(FIRST_DELAY, 10);

  private final EpochPointer pointer;
  private final LongSupplier clock;
  private Long waitingSince;

  /** The clock is monotonic, in nanoseconds. */
  public RefitRetrySchedule(EpochPointer pointer, LongSupplier clock) {
    this.pointer = pointer;
    this.clock = clock;
  }

  /** How many refits have been requested, by operators or by this. */
  public long requests(Manifest published) throws IOException {
    long requests = Math.max(published.refitRequests(), pointer.requests().refitRequests());
    ModelRef model = published.resolution().model();
    if (model == null
        || model.refitGivenUp() == null
        || published.resolution().refit() != null
        || requests > published.refitRequests()) {
      waitingSince = null;
    } else if (waitingSince == null) {
      waitingSince = clock.getAsLong();
    } else if (clock.getAsLong() - waitingSince
        >= BACKOFF.after(2 * (model.timesGivenUp() - 1)).toNanos()) {
      pointer.requests().requestRefit();
      waitingSince = null;
    }
    return requests;
  }
}
