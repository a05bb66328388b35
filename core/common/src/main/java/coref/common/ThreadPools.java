package coref.common;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.stream.Stream;

/**
 * Runs tasks on other threads as if the caller ran them: it gets their failures, and they its
 * interrupt.
 */
public final class ThreadPools {
  private static final Set<Thread> THREADS = ConcurrentHashMap.newKeySet();

  private ThreadPools() {}

  /** The CPU time of a thread and of the {@link #daemons}, since it only waits while they work. */
  public static long cpuNanosWith(Thread caller) {
    return Stream.concat(Stream.of(caller), THREADS.stream())
        .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getId()))
        .sum();
  }

  /** Threads that do a part of a task's work. A watchdog takes their CPU time for its progress. */
  public static ThreadFactory daemons(String name) {
    return task -> background(name).newThread(() -> runListed(task));
  }

  /** Threads for housekeeping, which say nothing about any task's progress. */
  public static ThreadFactory background(String name) {
    return task -> {
      Thread thread = new Thread(task, name);
      thread.setDaemon(true);
      return thread;
    };
  }

  private static void runListed(Runnable task) {
    THREADS.add(Thread.currentThread());
    try {
      task.run();
    } finally {
      THREADS.remove(Thread.currentThread());
    }
  }

  public static <T> List<T> runAll(ExecutorService pool, List<Callable<T>> tasks) {
    try {
      List<T> results = new ArrayList<>();
      for (Future<T> result : pool.invokeAll(tasks)) {
        results.add(result.get());
      }
      return results;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("interrupted");
    } catch (ExecutionException e) {
      throw failureOf(e);
    }
  }

  /** Runs a task on this thread. It fails as it would in {@link #runAll}. */
  public static <T> T runHere(Callable<T> task) {
    try {
      return task.call();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("interrupted");
    } catch (Exception e) {
      throw failureOf(new ExecutionException(e));
    }
  }

  /** Takes permits for a task, which an interrupt cancels. */
  public static void acquire(Semaphore semaphore, int permits) {
    try {
      semaphore.acquire(permits);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("interrupted");
    }
  }

  /** What a task threw, to be thrown again by the thread that waited for it. */
  public static RuntimeException failureOf(ExecutionException e) {
    if (e.getCause() instanceof IOException cause) {
      return new UncheckedIOException(cause);
    }
    return e.getCause() instanceof RuntimeException cause
        ? cause
        : new IllegalStateException(e.getCause());
  }

  /** Ends a long task that was abandoned, since other work is waiting for its core. */
  public static void checkInterrupted() {
    if (Thread.currentThread().isInterrupted()) {
      throw new CancellationException("interrupted");
    }
  }
}
