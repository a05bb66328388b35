package coref.server;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;

/**
 * Threads for one kind of work that may block, with a bounded queue. Each kind has its own, so that
 * none can starve another.
 */
public final class BoundedThreadPool implements AutoCloseable {
  public static final int CORES = Runtime.getRuntime().availableProcessors();

  private static final int QUEUE = 10_000;

  private final ThreadPoolExecutor threads;

  public BoundedThreadPool(String name, int size) {
    this(name, size, Thread.NORM_PRIORITY);
  }

  /** A pool that gives way to queries, in a JVM that heeds priorities. */
  public static BoundedThreadPool lowPriority(String name, int size) {
    return new BoundedThreadPool(name, size, Thread.MIN_PRIORITY);
  }

  private BoundedThreadPool(String name, int size, int priority) {
    threads =
        new ThreadPoolExecutor(
            size,
            size,
            1,
            MINUTES,
            new LinkedBlockingQueue<>(QUEUE),
            new DefaultThreadFactory(name, /* daemon= */ true, priority));
    threads.allowCoreThreadTimeOut(true);
  }

  /** Fails at once if the queue is full. Work that has timed out before its turn is skipped. */
  public <T> CompletableFuture<T> call(Callable<T> work) {
    CompletableFuture<T> result = new CompletableFuture<>();
    try {
      threads.execute(() -> run(work, result));
      return result;
    } catch (RejectedExecutionException e) {
      return failedFuture(e);
    }
  }

  /** As an executor: it throws if the queue is full. */
  public void execute(Runnable work) {
    threads.execute(work);
  }

  private static <T> void run(Callable<T> work, CompletableFuture<T> result) {
    try {
      if (!result.isDone()) {
        result.complete(work.call());
      }
    } catch (Throwable failure) {
      result.completeExceptionally(failure);
    }
  }

  /** Does not interrupt, since that would close the files that a thread is reading. */
  @Override
  public void close() {
    threads.shutdown();
  }
}
