package coref.coordination.process;

import coref.common.Periodic;
import coref.common.RemoteWaits;
import coref.common.ThreadPools;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;

/**
 * Ends a worker whose task is blocked, say on a dead disk. Its heartbeats would go on, and the
 * distributor cannot tell it from one with much to do. A task that computes may take any time.
 */
public final class TaskWatchdog {
  private static final long TIMEOUT_SECONDS = 20;

  private final Thread thread;
  private long lastCpu = -1;
  private int idleChecks;

  TaskWatchdog(Thread thread) {
    this.thread = thread;
  }

  /** Takes the task's CPU time at each check. */
  boolean isBlocked(long cpuNanos) {
    idleChecks = cpuNanos > 0 && cpuNanos == lastCpu ? idleChecks + 1 : 0;
    lastCpu = cpuNanos;
    return idleChecks >= (RemoteWaits.areExpectedOf(thread) ? 2 : 1);
  }

  /** Watches until the result is cancelled. */
  public static Future<?> watchThisThread(ScheduledExecutorService timer) {
    Thread thread = Thread.currentThread();
    TaskWatchdog watchdog = new TaskWatchdog(thread);
    Runnable check =
        () -> {
          if (watchdog.isBlocked(ThreadPools.cpuNanosWith(thread))) {
            Exception where = new Exception(thread.getName());
            where.setStackTrace(thread.getStackTrace());
            long seconds = watchdog.idleChecks * TIMEOUT_SECONDS;
            Watchdog.halt("A task has not moved for " + seconds + " s; restarting", where);
          }
        };
    return Periodic.schedule(
        timer, Duration.ofSeconds(1), Duration.ofSeconds(TIMEOUT_SECONDS), check);
  }
}
