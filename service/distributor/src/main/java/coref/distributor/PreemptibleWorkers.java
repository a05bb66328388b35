package coref.distributor;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import coref.common.ThreadPools;
import coref.dataflow.Counters;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;

/**
 * Workers that abandon a stage as soon as more urgent work comes. The stage is driven from another
 * thread, so that the interrupt which cancels its tasks cannot reach the log or the epoch pointer.
 */
record PreemptibleWorkers(Workers workers, PreemptionSignal signal) implements Workers {
  private static final long POLL_MILLIS = 200;

  /** Says whether more urgent work is waiting. */
  interface PreemptionSignal {
    boolean isWorkWaiting() throws IOException;
  }

  /** The stage was given up. The workers can only be closed. */
  static final class PreemptedException extends RuntimeException {
    private static final long serialVersionUID = 1L;
  }

  @Override
  public Sharding sharding() {
    return workers.sharding();
  }

  @Override
  public Counters run(Stage stage) {
    FutureTask<Counters> task = new FutureTask<>(() -> workers.run(stage));
    Semaphore ended = new Semaphore(0);
    Runnable drive =
        () -> {
          task.run();
          ended.release();
        };
    ThreadPools.daemons("idle-search").newThread(drive).start();
    try {
      while (!signal.isWorkWaiting()) {
        try {
          return task.get(POLL_MILLIS, MILLISECONDS);
        } catch (TimeoutException e) {
          // The stage is still running.
        }
      }
      throw new PreemptedException();
    } catch (ExecutionException e) {
      throw ThreadPools.failureOf(e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("interrupted");
    } finally {
      task.cancel(true);
      ended.acquireUninterruptibly();
    }
  }
}
