package coref.coordination.process;

import static org.assertj.core.api.Assertions.assertThat;

import coref.common.RemoteWaits;
import coref.common.ThreadPools;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TaskWatchdogTest {
  private static final long WORK_NANOS = Duration.ofMillis(50).toNanos();

  @Test
  void aTaskThatReadsABackupOutlastsOneTimeoutOfTheStoresClient() {
    TaskWatchdog watchdog = new TaskWatchdog(Thread.currentThread());
    try (RemoteWaits unused = RemoteWaits.expect()) {
      assertThat(Stream.of(5L, 5L, 6L, 6L, 6L).map(watchdog::isBlocked))
          .containsExactly(false, false, false, false, true);
    }
    assertThat(Stream.of(7L, 7L).map(watchdog::isBlocked)).containsExactly(false, true);
  }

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
