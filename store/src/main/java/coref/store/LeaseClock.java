package coref.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.LongSupplier;

/**
 * The clock by which the holder of a lease tells that it has run out. The monotonic clock stands
 * still while a machine is suspended, but the wall clock is then set forward. So this is the
 * monotonic clock, plus every forward jump of the wall clock.
 *
 * <p>A wrong wall clock can only end a lease early. Whoever waits out the leases of others must not
 * use this clock.
 */
public final class LeaseClock {
  private static final LeaseClock SYSTEM =
      new LeaseClock(System::nanoTime, System::currentTimeMillis);

  /** Less is the rounding of the wall clock, and within any lease's margin. */
  private static final long MIN_JUMP_NANOS = MILLISECONDS.toNanos(20);

  private final LongSupplier monotonicNanos;
  private final LongSupplier wallMillis;
  private long offsetNanos;
  private long skippedNanos;

  LeaseClock(LongSupplier monotonicNanos, LongSupplier wallMillis) {
    this.monotonicNanos = monotonicNanos;
    this.wallMillis = wallMillis;
    offsetNanos = MILLISECONDS.toNanos(wallMillis.getAsLong()) - monotonicNanos.getAsLong();
  }

  /** It never goes back. */
  public static long nanoTime() {
    return SYSTEM.read();
  }

  synchronized long read() {
    long now = monotonicNanos.getAsLong();
    long jump = MILLISECONDS.toNanos(wallMillis.getAsLong()) - now - offsetNanos;
    if (Math.abs(jump) >= MIN_JUMP_NANOS) {
      offsetNanos += jump;
      skippedNanos += Math.max(0, jump);
    }
    return now + skippedNanos;
  }
}
