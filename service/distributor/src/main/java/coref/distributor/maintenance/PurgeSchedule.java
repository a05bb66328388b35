package coref.distributor.maintenance;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import coref.common.WallClock;
import coref.store.ExponentialBackoff;
import coref.store.snapshot.ErasureState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Says when a purge takes its next step. It begins on request, or once half of the deadline has
 * passed, which leaves the other half for failures and for nodes that are away.
 *
 * <p>Time is taken from the monotonic clock. That does not tell a new distributor for how long the
 * service was down, and its wall clock may be wrong. So it begins the purges that it inherits soon
 * after it has taken over. It looks at the wall clock to see whether even that is too long.
 *
 * <p>Nor does the monotonic clock show every pause of a virtual machine. An early purge is harmless
 * and a late one is not, so a wall clock that keeps saying that it is due is believed.
 */
final class PurgeSchedule {
  /** A step that fails, or kills its distributor, is repeated ever more seldom. */
  private static final ExponentialBackoff BACKOFF =
      new ExponentialBackoff(Duration.ofSeconds(5), 10);

  /** An hour in 30 days: time for the cluster to recover, and for the other nodes' restarts. */
  private static final int GRACES_IN_DEADLINE = 720;

  /** Up to this share of the deadline, a purge gives way to days. */
  private static final double YIELDING_SHARE = 0.625;

  private final Duration deadline;
  private final LongSupplier nanos;
  private final LongSupplier wallMillis;

  /** The state at the last call, or null. */
  private ErasureState seen;

  private long waitingSince;
  private long begunAt;
  private long failedAt;

  /** Since when the wall clock has said at every call that a purge is due, or null. */
  private Long dueByWallClockSince;

  PurgeSchedule(Duration deadline, LongSupplier nanos, LongSupplier wallMillis) {
    this.deadline = deadline;
    this.nanos = nanos;
    this.wallMillis = wallMillis;
  }

  static PurgeSchedule onThisMachine(Duration deadline) {
    return new PurgeSchedule(
        deadline, uptimeNanos(Path.of("/proc/uptime")), WallClock.OF_PROCESS::millis);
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
    dueByWallClockSince =
        state.needsPurge() && waitedByWallClock(state) >= deadline.toMillis() / 2
            ? Objects.requireNonNullElse(dueByWallClockSince, now)
            : null;
    seen = state;
    int failures = state.purgeFailures();
    return state.needsPurge()
        && (state.purge() != null
            || state.purgeRequested()
            || now - waitingSince >= deadline.toNanos() / 2
            || (dueByWallClockSince != null
                && now - dueByWallClockSince >= deadline.toNanos() / GRACES_IN_DEADLINE))
        && (failures == 0 || now - failedAt >= BACKOFF.after(failures - 1).toNanos());
  }

  /** For the state of the last call. Either clock is believed, since haste only delays a day. */
  boolean nearsDeadline() {
    if (seen == null || !seen.needsPurge()) {
      return false;
    }
    double millis = YIELDING_SHARE * deadline.toMillis();
    return NANOSECONDS.toMillis(nanos.getAsLong() - waitingSince) >= millis
        || waitedByWallClock(seen) >= millis;
  }

  /** None if it is due or the clock is plainly wrong, or frequent restarts could put it off. */
  private Duration grace(ErasureState state) {
    long waited = waitedByWallClock(state);
    return waited < 0 || waited >= deadline.toMillis() / 2
        ? Duration.ZERO
        : deadline.dividedBy(GRACES_IN_DEADLINE);
  }

  private long waitedByWallClock(ErasureState state) {
    return wallMillis.getAsLong() - state.waitingSince();
  }

  /**
   * The monotonic clock, which goes on while the machine is suspended if Linux's uptime is there.
   */
  static LongSupplier uptimeNanos(Path uptime) {
    AtomicLong offset = new AtomicLong();
    return () -> {
      try {
        double seconds = Double.parseDouble(Files.readString(uptime).split(" ", -1)[0]);
        offset.set((long) (seconds * 1e9) - System.nanoTime());
      } catch (IOException | NumberFormatException e) {
        // The last offset stays.
      }
      return System.nanoTime() + offset.get();
    };
  }
}
