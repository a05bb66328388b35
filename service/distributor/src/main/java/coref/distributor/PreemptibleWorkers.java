package coref.distributor;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import coref.common.ThreadPools;
import coref.dataflow.Counters;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.store.snapshot.EpochReport.StageReport;
import coref.store.snapshot.Manifest;
import coref.store.worker.EpochWorkers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;

/**
 * Workers that abandon any stage as soon as more urgent work comes. The stage is driven from
 * another thread, so that the interrupt which cancels its tasks cannot reach the log or the epoch
 * pointer.
 */
final class PreemptibleWorkers implements EpochWorkers.Factory {
  private static final long POLL_MILLIS = 100;

  /** Says whether more urgent work is waiting. */
  interface PreemptionSignal {
    boolean isWorkWaiting() throws IOException;
  }

  /** The stage was given up. The workers can only be closed. */
  static final class PreemptedException extends CancellationException {
    private static final long serialVersionUID = 1L;
  }

  private final EpochWorkers.Factory factory;
  private final PreemptionSignal signal;
  private boolean mayHaveStored;

  PreemptibleWorkers(EpochWorkers.Factory factory, PreemptionSignal signal) {
    this.factory = factory;
    this.signal = signal;
  }

  /** Whether a stage has begun that stores blobs. */
  boolean mayHaveStored() {
    return mayHaveStored;
  }

  @Override
  public int cores() {
    return factory.cores();
  }

  @Override
  public EpochWorkers begin(Manifest base, long mentions) throws IOException {
    EpochWorkers workers = factory.begin(base, mentions);
    return new EpochWorkers() {
      @Override
      public Sharding sharding() {
        return workers.sharding();
      }

      @Override
      public Counters run(Stage stage) {
        return runUntilPreempted(workers, stage);
      }

      @Override
      public List<StageReport> reports() {
        return workers.reports();
      }

      @Override
      public void close() {
        workers.close();
      }
    };
  }

  private Counters runUntilPreempted(EpochWorkers workers, Stage stage) {
    requireNoOtherWork();
    mayHaveStored |= stage.waitsForStorage();
    FutureTask<Counters> task = new FutureTask<>(() -> workers.run(stage));
    Semaphore ended = new Semaphore(0);
    Runnable drive =
        () -> {
          task.run();
          ended.release();
        };
    ThreadPools.daemons("preemptible").newThread(drive).start();
    try {
      while (true) {
        try {
          return task.get(POLL_MILLIS, MILLISECONDS);
        } catch (TimeoutException stillRunning) {
          requireNoOtherWork();
        }
      }
    } catch (ExecutionException e) {
      throw ThreadPools.failureOf(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("interrupted");
    } finally {
      task.cancel(true);
      ended.acquireUninterruptibly();
    }
  }

  private void requireNoOtherWork() {
    try {
      if (signal.isWorkWaiting()) {
        throw new PreemptedException();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
