package coref.distributor;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.LongSupplier;

/**
 * A token bucket that makes the epochs' numbers last for over eight years. One process with a small
 * corpus and a steady feed would use them up in months.
 */
final class EpochRateLimit {
  static final int BURST = 10_000;

  private static final long NANOS_PER_EPOCH = SECONDS.toNanos(1);

  private final LongSupplier nanoTime;

  /** When the bucket is full again. */
  private long fullAtNanos;

  EpochRateLimit(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
    fullAtNanos = nanoTime.getAsLong();
  }

  /** Counts an epoch, and returns how many nanoseconds the next has to wait. */
  long published() {
    long now = nanoTime.getAsLong();
    long owed = Math.max(0, fullAtNanos - now) + NANOS_PER_EPOCH;
    fullAtNanos = now + owed;
    return Math.max(0, owed - BURST * NANOS_PER_EPOCH);
  }
}
