package coref.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class DeadlockCheckTest {
  private final CountDownLatch holding = new CountDownLatch(2);

  @Test
  @Timeout(60)
  void aCycleOfLocksIsReportedOnceItHasLasted() throws InterruptedException {
    List<String> reports = new ArrayList<>();
    DeadlockCheck check = new DeadlockCheck(reports::add);
    check.check();
    check.check();
    ReentrantLock left = new ReentrantLock();
    ReentrantLock right = new ReentrantLock();
    List<Thread> cycle = List.of(take("first", left, right), take("second", right, left));
    try {
      while (!left.hasQueuedThreads()
          || !right.hasQueuedThreads()
          || cycle.stream().anyMatch(thread -> thread.getState() != Thread.State.WAITING)) {
        Thread.sleep(10);
      }
      check.check();
      assertThat(reports).isEmpty();
      check.check();
      assertThat(reports).singleElement().asString().contains("\"first\"", "\"second\"");
    } finally {
      cycle.forEach(Thread::interrupt);
    }
  }

  private Thread take(String name, ReentrantLock held, ReentrantLock wanted) {
    Runnable steps =
        () -> {
          held.lock();
          try {
            holding.countDown();
            holding.await();
            wanted.lockInterruptibly();
            wanted.unlock();
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          } finally {
            held.unlock();
          }
        };
    Thread thread = new Thread(steps, name);
    thread.start();
    return thread;
  }
}
