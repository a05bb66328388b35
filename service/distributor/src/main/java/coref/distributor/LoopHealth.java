package coref.distributor;

import coref.distributor.EpochLoop.LoopStatus;
import java.time.Duration;
import java.util.function.LongSupplier;

/** How an {@link EpochLoop} is doing. Its thread reports here, and any thread may ask. */
final class LoopHealth {
  private final LongSupplier progress;
  private long seen;
  private long seenSinceNanos = System.nanoTime();
  private volatile LoopStatus status = LoopStatus.IDLE;

  /** Null between attempts, and during idle work. */
  private volatile Long attemptBeganAt;

  /** The figure changes with any progress. */
  LoopHealth(LongSupplier progress) {
    this.progress = progress;
  }

  /** It does nothing if the attempt has begun already. */
  void beginAttempt() {
    if (attemptBeganAt == null) {
      attemptBeganAt = System.nanoTime();
    }
  }

  void takeUp(long mentions) {
    beginAttempt();
    status = new LoopStatus(mentions, status.failuresInARow(), status.lastError());
  }

  void endAttempt() {
    attemptBeganAt = null;
  }

  void succeeded() {
    status = LoopStatus.IDLE;
  }

  /** Returns how many have failed in a row. */
  int failed(Throwable failure) {
    status = new LoopStatus(status.backlog(), status.failuresInARow() + 1, failure.toString());
    return status.failuresInARow();
  }

  LoopStatus status() {
    return status;
  }

  Duration timeInAttempt() {
    Long began = attemptBeganAt;
    return began == null ? Duration.ZERO : Duration.ofNanos(System.nanoTime() - began);
  }

  /** For how long this call and earlier ones have seen the figure stay the same. */
  synchronized Duration sinceProgress() {
    long latest = progress.getAsLong();
    long now = System.nanoTime();
    if (latest != seen) {
      seen = latest;
      seenSinceNanos = now;
    }
    return Duration.ofNanos(now - seenSinceNanos);
  }
}
