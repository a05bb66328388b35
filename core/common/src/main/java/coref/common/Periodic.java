package coref.common;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;

/**
 * Runs a step again and again, whatever it throws. The JDK's schedulers end a task at its first
 * exception, and tell nobody.
 *
 * <p>A failure goes to the thread's handler of uncaught exceptions, which prints it. Of several in
 * a row with one class, only the first does.
 */
public final class Periodic {
  private final Runnable step;
  private Class<?> lastFailure;

  private Periodic(Runnable step) {
    this.step = step;
  }

  /** Runs the step on a new thread, after each pause, until that thread is interrupted. */
  public static Thread start(String name, Duration pause, Runnable step) {
    Thread thread = thread(name, pause, step);
    thread.start();
    return thread;
  }

  /** The same thread, for the caller to start. */
  public static Thread thread(String name, Duration pause, Runnable step) {
    Periodic task = new Periodic(step);
    return ThreadPools.background(name).newThread(() -> task.repeat(pause));
  }

  /** Runs the step on the executor, until that is shut down or the result is cancelled. */
  public static ScheduledFuture<?> schedule(
      ScheduledExecutorService executor, Duration first, Duration pause, Runnable step) {
    return executor.scheduleWithFixedDelay(
        new Periodic(step)::runOnce, first.toNanos(), pause.toNanos(), NANOSECONDS);
  }

  private void repeat(Duration pause) {
    try {
      while (true) {
        Thread.sleep(pause.toMillis());
        runOnce();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void runOnce() {
    try {
      step.run();
      lastFailure = null;
    } catch (RuntimeException | Error e) {
      if (!e.getClass().equals(lastFailure)) {
        lastFailure = e.getClass();
        Thread thread = Thread.currentThread();
        thread.getUncaughtExceptionHandler().uncaughtException(thread, e);
      }
    }
  }
}
