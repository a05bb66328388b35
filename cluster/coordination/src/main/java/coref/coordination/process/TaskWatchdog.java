package coref.coordination.process;

import coref.common.Periodic;
import coref.common.ThreadPools;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Ends a worker whose task is blocked, say on a dead disk. Its heartbeats would go on, and the
 * distributor cannot tell it from one with much to do. A task that computes may take any time.
 */
public final class TaskWatchdog {
  private static final long TIMEOUT_SECONDS = 20;

  private TaskWatchdog() {}

  /** Watches until the result is cancelled. */
  public static Future<?> watchThisThread(ScheduledExecutorService timer) {
    Thread thread = Thread.currentThread();
    AtomicLong lastCpu = new AtomicLong(-1);
    Runnable check =
        () -> {
          long cpu = ThreadPools.cpuNanosWith(thread);
          if (cpu > 0 && lastCpu.getAndSet(cpu) == cpu) {
            Exception where = new Exception(thread.getName());
            where.setStackTrace(thread.getStackTrace());
            Watchdog.halt("A task has not moved for " + TIMEOUT_SECONDS + " s; restarting", where);
          }
        };
    return Periodic.schedule(
        timer, Duration.ofSeconds(1), Duration.ofSeconds(TIMEOUT_SECONDS), check);
  }
}
