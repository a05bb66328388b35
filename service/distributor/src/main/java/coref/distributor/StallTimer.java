package coref.distributor;

import java.time.Duration;
import java.util.function.LongSupplier;

/** Says for how long a figure that changes with any progress has been seen to stay the same. */
final class StallTimer {
  private final LongSupplier progress;
  private final LongSupplier nanoTime;
  private long seen;
  private long seenSinceNanos;

  StallTimer(LongSupplier progress, LongSupplier nanoTime) {
    this.progress = progress;
    this.nanoTime = nanoTime;
    seenSinceNanos = nanoTime.getAsLong();
  }

  synchronized Duration sinceProgress() {
    long latest = progress.getAsLong();
    long now = nanoTime.getAsLong();
    if (latest != seen) {
      seen = latest;
      seenSinceNanos = now;
    }
    return Duration.ofNanos(now - seenSinceNanos);
  }
}
