package coref.coordination.process;

import static org.assertj.core.api.Assertions.assertThat;

import coref.common.ThreadPools;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class TaskWatchdogTest {
  private static final long WORK_NANOS = Duration.ofMillis(50).toNanos();

  @Test
  void aTaskMovesWhileAPoolComputesForIt() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    Thread task = Thread.currentThread();
    Callable<Long> beyondItsOwn =
        () -> {
          while (threads.getCurrentThreadCpuTime() < WORK_NANOS) {
            Thread.onSpinWait();
          }
          long own = threads.getThreadCpuTime(task.getId());
          return ThreadPools.cpuNanosWith(task) - own;
        };
    ExecutorService pool = Executors.newSingleThreadExecutor(ThreadPools.daemons("writer"));
    try {
      assertThat(ThreadPools.runAll(pool, List.of(beyondItsOwn)).get(0))
          .isGreaterThan(WORK_NANOS / 2);
    } finally {
      pool.shutdown();
    }
  }
}
