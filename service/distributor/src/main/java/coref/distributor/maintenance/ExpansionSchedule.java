package coref.distributor.maintenance;

import coref.inference.context.CounterNames;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.OperatorRequests;
import java.io.IOException;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Decides which epoch takes up the {@linkplain coref.inference.updates.SubEntityExpander queue of
 * large expansions}: one of its own in the first lull, which yields to any other work, or else one
 * with mentions, once the queue has waited too long or a client waits for it. No snapshot is called
 * settled until then. See journal/queued-expansions.md.
 */
public final class ExpansionSchedule {
  /** What else the epoch has to do, and so how long the queue yields to it. */
  public enum Waiting {
    /** Counted from the last epoch, since more work is likely to follow that soon. */
    NOTHING(Duration.ofMillis(500)),
    /** Counted from the last burst too, whose late requests are no feed. */
    FEED(Duration.ofSeconds(30)),
    /** A batch. Small ones in a row share an expansion, and a large one takes the queue anyway. */
    BURST(Duration.ofMinutes(10));

    private final long nanos;

    Waiting(Duration delay) {
      nanos = delay.toNanos();
    }
  }

  private final LongSupplier clock;
  private final OperatorRequests requests;
  private long publishedAt;

  /** When the queue was last known to be empty, or was last taken up. */
  private long takenAt;

  /** The same, or when the last burst was published if that is later. */
  private long feedSince;

  private boolean hasFailedAlone;

  /** The clock is monotonic, in nanoseconds. */
  public ExpansionSchedule(LongSupplier clock, OperatorRequests requests) {
    this.requests = requests;
    this.clock = clock;
    publishedAt = clock.getAsLong();
    takenAt = publishedAt;
    feedSince = publishedAt;
  }

  /** Whether the epoch after this snapshot is to take up the queue. */
  public boolean isDue(Manifest published, Waiting waiting) throws IOException {
    long now = clock.getAsLong();
    return published.resolution().queuedExpansions() > 0
        && (now - takenAt >= Waiting.BURST.nanos
            || (waiting != Waiting.BURST && now - feedSince >= Waiting.FEED.nanos)
            || (waiting == Waiting.NOTHING && now - publishedAt >= waiting.nanos)
            || (waiting != Waiting.BURST && isSettlingAwaited(published)));
  }

  /** Whether a client waits for the epoch after this snapshot to be settled. */
  public boolean isSettlingAwaited(Manifest published) throws IOException {
    return published.epoch() < requests.settlingRequestedUntil();
  }

  /** The epoch of a lull has failed. Only an ordinary one can divide its work, or give it up. */
  public void failedAlone() {
    hasFailedAlone = true;
  }

  public boolean hasFailedAlone() {
    return hasFailedAlone;
  }

  /**
   * @param taken what the epoch after this base has taken up
   */
  public void epochPublished(Manifest base, Waiting taken, Manifest published) {
    hasFailedAlone = false;
    publishedAt = clock.getAsLong();
    if (base.resolution().queuedExpansions() == 0
        || published.report().totals().getOrDefault(CounterNames.QUEUES_TAKEN, 0L) > 0) {
      takenAt = publishedAt;
    }
    feedSince = taken == Waiting.BURST || takenAt == publishedAt ? publishedAt : feedSince;
  }
}
