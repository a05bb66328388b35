package coref.client;

import coref.common.ThreadPools;
import java.io.IOException;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Runs a few tasks at a time. The first failure is thrown, and closing ends the others. */
public final class ParallelTasks implements AutoCloseable {
  public interface Task {
    void run() throws IOException, InterruptedException;
  }

  private final int maxRunning;
  private final ExecutorService threads;
  private final CompletionService<Void> finished;
  private int running;

  public ParallelTasks(int maxRunning) {
    this.maxRunning = maxRunning;
    threads = Executors.newFixedThreadPool(maxRunning);
    finished = new ExecutorCompletionService<>(threads);
  }

  /** Waits until there is room. */
  public void start(Task task) throws IOException, InterruptedException {
    if (running == maxRunning) {
      awaitOne();
    }
    running++;
    var unused =
        finished.submit(
            () -> {
              task.run();
              return null;
            });
  }

  public void awaitAll() throws IOException, InterruptedException {
    while (running > 0) {
      awaitOne();
    }
  }

  private void awaitOne() throws IOException, InterruptedException {
    running--;
    try {
      finished.take().get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof IOException failure) {
        throw failure;
      }
      throw ThreadPools.failureOf(e);
    }
  }

  /** Waits briefly for the tasks to end, so that none writes after its caller has cleaned up. */
  @Override
  public void close() {
    threads.shutdownNow();
    try {
      var unused = threads.awaitTermination(10, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
