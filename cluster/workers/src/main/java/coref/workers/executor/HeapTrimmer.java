package coref.workers.executor;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.DoubleSupplier;

/**
 * Gives the heap that a large pass has taken back to the page cache. The JVM shrinks its heap only
 * in a full collection, and after a load the next one is days away. See journal/resident-tables.md.
 */
final class HeapTrimmer {
  /** The pass has ended by then, and no stage waits for the pause. */
  private static final int IDLE_SECONDS = 3;

  /** A day makes a heap grow to about half of its limit, and would only make it grow again. */
  private static final double MAX_KEPT_SHARE = 0.75;

  private final ScheduledExecutorService timer;
  private final DoubleSupplier shareOfLimit;
  private Future<?> due;
  private int running;

  HeapTrimmer(ScheduledExecutorService timer) {
    this(
        timer,
        () -> Runtime.getRuntime().totalMemory() / (double) Runtime.getRuntime().maxMemory());
  }

  HeapTrimmer(ScheduledExecutorService timer, DoubleSupplier shareOfLimit) {
    this.shareOfLimit = shareOfLimit;
    this.timer = timer;
  }

  synchronized void onTaskBegun() {
    running++;
    if (due != null) {
      due.cancel(false);
      due = null;
    }
  }

  synchronized void onTaskEnded(boolean endsPass) {
    if (--running == 0 && endsPass && shareOfLimit.getAsDouble() > MAX_KEPT_SHARE) {
      due = timer.schedule(System::gc, IDLE_SECONDS, SECONDS);
    }
  }
}
