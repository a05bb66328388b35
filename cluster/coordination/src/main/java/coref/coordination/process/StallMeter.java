package coref.coordination.process;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import coref.common.Periodic;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Measures for how long this process has lately been kept from running, by how late a sleeping
 * thread wakes. A busy core wakes it nearly on time. A machine that is throttled or swapping does
 * not.
 */
public final class StallMeter {
  public static final Duration TICK = Duration.ofMillis(100);

  private static final long MIN_STALL_NANOS = MILLISECONDS.toNanos(200);

  /** One long pause says nothing about the time after it. */
  private static final long MAX_STALL_NANOS = MILLISECONDS.toNanos(500);

  /** A tick on time makes up for this much. So stalls add up only if they take most of the time. */
  private static final long RECOVERY_NANOS = 2 * TICK.toNanos();

  /** It also keeps only this share, so that even hours of stalls are forgotten within seconds. */
  private static final double KEPT = 0.95;

  private final LongSupplier nanoTime;
  private long tickedAt;
  private volatile long stalledNanos;

  public StallMeter(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
    tickedAt = nanoTime.getAsLong();
  }

  /** Its clock stands still during garbage collections, which another node would have as well. */
  public static StallMeter start() {
    List<GarbageCollectorMXBean> collectors = ManagementFactory.getGarbageCollectorMXBeans();
    LongSupplier collectingMillis =
        () -> collectors.stream().mapToLong(GarbageCollectorMXBean::getCollectionTime).sum();
    StallMeter meter =
        new StallMeter(
            () -> System.nanoTime() - MILLISECONDS.toNanos(collectingMillis.getAsLong()));
    Periodic.start("stall-meter", TICK, meter::tick);
    return meter;
  }

  public void tick() {
    long now = nanoTime.getAsLong();
    long late = now - tickedAt - TICK.toNanos();
    tickedAt = now;
    long before = stalledNanos;
    stalledNanos =
        late > MIN_STALL_NANOS
            ? before + Math.min(late, MAX_STALL_NANOS)
            : Math.max(0, (long) (before * KEPT) - RECOVERY_NANOS);
  }

  public Duration stalled() {
    return Duration.ofNanos(stalledNanos);
  }
}
