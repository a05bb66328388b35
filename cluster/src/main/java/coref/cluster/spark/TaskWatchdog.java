package coref.cluster.spark;

import static java.util.concurrent.TimeUnit.SECONDS;

import coref.store.ThreadPools;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends an executor whose task is blocked, say on a dead disk. Its heartbeats would go on, and the
 * driver cannot tell it from one with much to do. A task that computes may take any time.
 */
final class TaskWatchdog {
  private static final Logger LOG = LoggerFactory.getLogger(TaskWatchdog.class);
  private static final long TIMEOUT_SECONDS = 20;

  private TaskWatchdog() {}

  /** Watches until the result is cancelled. */
  static Future<?> watchThisThread(ScheduledExecutorService timer) {
    Thread thread = Thread.currentThread();
    AtomicLong lastCpu = new AtomicLong(-1);
    Runnable check =
        () -> {
          long cpu = cpuNanos(thread);
          if (cpu > 0 && lastCpu.getAndSet(cpu) == cpu) {
            Exception where = new Exception(thread.getName());
            where.setStackTrace(thread.getStackTrace());
            LOG.error("A task has not moved for {} s; restarting", TIMEOUT_SECONDS, where);
            Runtime.getRuntime().halt(1);
          }
        };
    return timer.scheduleWithFixedDelay(check, 1, TIMEOUT_SECONDS, SECONDS);
  }

  /**
   * With that of the {@link ThreadPools}, since a task only waits while they write its segments.
   */
  static long cpuNanos(Thread task) {
    return Stream.concat(Stream.of(task), ThreadPools.threads().stream())
        .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getId()))
        .sum();
  }
}
