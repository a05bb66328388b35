package coref.rpc;

import coref.common.ThreadPools;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;

/** A process's monotonic clock and its event loop. The protocol has no other source of time. */
public interface Scheduler extends Executor {
  long nanoTime();

  /** Runs the task on the event loop after the delay. */
  void schedule(Duration delay, Runnable task);

  /**
   * Blocks a thread other than the event loop's.
   *
   * @throws CancellationException if that thread is interrupted
   */
  <T> T await(CompletableFuture<T> result);

  /** Runs the task on the event loop after each pause. */
  default void repeat(Duration pause, Runnable task) {
    schedule(
        pause,
        () -> {
          repeat(pause, task);
          task.run();
        });
  }

  default void sleep(Duration time) {
    CompletableFuture<Void> passed = new CompletableFuture<>();
    schedule(time, () -> passed.complete(null));
    await(passed);
  }

  /** The time since an earlier reading of {@link #nanoTime}. */
  default Duration since(long nanoTime) {
    return Duration.ofNanos(nanoTime() - nanoTime);
  }

  /** The real one. */
  static Scheduler of(EventLoop loop) {
    return new Scheduler() {
      @Override
      public long nanoTime() {
        return System.nanoTime();
      }

      @Override
      public void execute(Runnable task) {
        loop.execute(task);
      }

      @Override
      public void schedule(Duration delay, Runnable task) {
        long millis = Math.max(1, delay.toMillis());
        loop.runInlineOrSchedule(() -> loop.vertx().setTimer(millis, timer -> task.run()));
      }

      @Override
      public <T> T await(CompletableFuture<T> result) {
        try {
          return result.get();
        } catch (InterruptedException e) {
          Thread.currentThread().interrupt();
          throw new CancellationException("interrupted");
        } catch (ExecutionException e) {
          throw ThreadPools.failureOf(e);
        }
      }
    };
  }
}
