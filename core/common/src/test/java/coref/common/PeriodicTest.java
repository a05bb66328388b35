package coref.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class PeriodicTest {
  private static final Duration PAUSE = Duration.ofMillis(1);

  private final List<String> script =
      new ArrayList<>(List.of("bug", "bug", "error", "sound", "error"));
  private final CountDownLatch outlasted = new CountDownLatch(1);
  private final List<String> reported = new CopyOnWriteArrayList<>();

  private void step() {
    switch (script.isEmpty() ? "end" : script.remove(0)) {
      case "bug" -> throw new IllegalStateException("bug");
      case "error" -> throw new StackOverflowError("error");
      case "end" -> outlasted.countDown();
      default -> {}
    }
  }

  private Thread reporting(Thread thread) {
    thread.setUncaughtExceptionHandler((any, failure) -> reported.add(failure.getMessage()));
    return thread;
  }

  @Test
  void aThreadReportsItsFailuresAndGoesOnUntilItIsInterrupted() throws InterruptedException {
    Thread thread = reporting(Periodic.thread("test", PAUSE, this::step));
    thread.start();
    outlasted.await();
    thread.interrupt();
    thread.join();
    assertThat(reported).containsExactly("bug", "error", "error");
  }

  @Test
  void soDoesATaskOnAnExecutor() throws InterruptedException {
    ScheduledExecutorService executor =
        Executors.newSingleThreadScheduledExecutor(task -> reporting(new Thread(task)));
    var unused = Periodic.schedule(executor, PAUSE, PAUSE, this::step);
    outlasted.await();
    executor.shutdown();
    assertThat(reported).containsExactly("bug", "error", "error");
  }
}
