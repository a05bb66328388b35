package coref.coordination.process;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.sun.management.OperatingSystemMXBean;
import coref.common.ThreadPools;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;

/**
 * How a resident worker shares its core with queries. Its tasks and its optimizing compiler give
 * way from the first task on. Its event loop keeps the ordinary share, and so does the collector,
 * which stops that loop. So however busy the core is, the worker answers pings, and is not dropped.
 * See journal/warm-workers.md.
 */
public final class WorkerPriority {
  /** Longer than a server's, so that queries go first, and shorter than a task's. */
  private static final Duration MESSAGE_SLICE = Duration.ofMillis(5);

  /** By then the hot code is compiled. The rest can be while the node waits for others. */
  private static final long WARM_CPU_NANOS = SECONDS.toNanos(25);

  /** Tasks that have taken less have seen too few mentions to get their stages compiled. */
  private static final long LARGE_PASS_CPU_NANOS = SECONDS.toNanos(6);

  private static final OperatingSystemMXBean OS =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private static final ThreadLocal<Boolean> APPLIED = ThreadLocal.withInitial(() -> false);
  private static final AtomicBoolean COMPUTING = new AtomicBoolean();
  private static final AtomicBoolean WARM = new AtomicBoolean();
  private static final AtomicBoolean HAS_RUN_A_PASS = new AtomicBoolean();

  private WorkerPriority() {}

  public static void applyAtStart() {
    ThreadPriority.NONE.applyToAllThreads(MESSAGE_SLICE);
  }

  /** Call it when a pass has reached its last stage. Until then more hot code is still to come. */
  public static void applyAtEndOfPass(LongSupplier cpuNanosOfAllTasks) {
    if (!HAS_RUN_A_PASS.get()
        && cpuNanosOfAllTasks.getAsLong() > LARGE_PASS_CPU_NANOS
        && !HAS_RUN_A_PASS.getAndSet(true)) {
      WARM.set(true);
      ThreadPriority.BACKGROUND_COMPILER.applyToCompiler();
    }
  }

  /** Threads for work that no stage waits for yet. */
  public static ThreadFactory yieldingThreads(String name, ThreadPriority priority) {
    return work ->
        ThreadPools.background(name)
            .newThread(
                () -> {
                  priority.applyToThisComputingThread();
                  work.run();
                });
  }

  /** Call it before each task. It is cheap when there is nothing to change. */
  public static void applyToTaskThread() {
    if (!APPLIED.get()) {
      APPLIED.set(true);
      ThreadPriority.EXECUTOR.applyToThisComputingThread();
    }
    if (!COMPUTING.getAndSet(true)) {
      ThreadPriority.EXECUTOR.applyToCompiler();
    } else if (!WARM.get() && OS.getProcessCpuTime() > WARM_CPU_NANOS) {
      WARM.set(true);
      ThreadPriority.WARM_WORKER_COMPILER.applyToCompiler();
    }
  }
}
