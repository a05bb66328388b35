package coref.store.worker;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.TableSet;
import coref.store.compaction.CompactionLimits;
import coref.store.compaction.Compactor;
import coref.store.segment.Layer;
import coref.store.snapshot.TableFamily;
import java.io.Serializable;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One family's new segments of one shard, which a node writes and copies while it waits at the
 * barriers before the {@link WriteSegmentsStage}. That stage takes them if it would write the same.
 * Otherwise they are never published, and are collected like those of any task that ran twice.
 *
 * <p>It must not outlast a view of the attempt: the shard's writes may then be taken back, and a
 * new distributor deletes unpublished files. Thread-safe. See journal/bytes-of-a-day.md.
 */
public final class EarlySegments implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(EarlySegments.class);
  private static final ThreadLocal<EarlySegments> CURRENT = new ThreadLocal<>();

  /** A family that no later stage is expected to change, and how it will be written. */
  public record Request(long epoch, CompactionLimits limits, TableFamily family)
      implements Serializable {
    /** A stage can only add a layer, so their number tells whether any has changed the family. */
    private long countChanging(List<Layer> writes) {
      return writes.stream().filter(it -> it.tablesChanged().intersects(family.tables())).count();
    }
  }

  private record Written(Request request, long layers, Compactor.Result result) {}

  private Request due;
  private Request underWay;
  private Thread writer;
  private Written written;
  private boolean closed;

  /** Empty in a runtime that never waits at a barrier. */
  static Optional<EarlySegments> current() {
    return Optional.ofNullable(CURRENT.get());
  }

  /** Whether the stage is one that {@link #write} runs, which ends no pass. */
  public static boolean areWrittenBy(Stage stage) {
    return stage instanceof WriteEarlyStage;
  }

  /** Runs a task of the shard with this as its {@link #current} one. */
  public <T> T host(Supplier<T> task) {
    CURRENT.set(this);
    try {
      return task.get();
    } finally {
      CURRENT.remove();
    }
  }

  synchronized void request(Request request) {
    due = closed ? null : request;
  }

  public synchronized boolean isDue() {
    return due != null;
  }

  /**
   * Writes what is due, on this thread. A failure is left for the last stage to meet again.
   *
   * @param shard runs a stage on the shard, with at least all of its writes to these tables
   */
  public void write(BiConsumer<Stage, TableSet> shard) {
    Request request = begin();
    if (request == null) {
      return;
    }
    try {
      shard.accept(new WriteEarlyStage(request, this), request.family.tables());
    } catch (RuntimeException e) {
      LOG.info("Segments are left to the last stage: {}", e.getClass().getName());
    } finally {
      end();
    }
  }

  private synchronized Request begin() {
    if (due == null || writer != null) {
      return null;
    }
    writer = Thread.currentThread();
    underWay = due;
    due = null;
    return underWay;
  }

  private synchronized void end() {
    writer = null;
    underWay = null;
    if (closed) {
      Thread.interrupted(); // That must not reach this thread's next work.
    }
    notifyAll();
  }

  private synchronized void keep(Written result) {
    written = closed ? null : result;
  }

  /** The segments for exactly this request and these writes. It waits for any under way. */
  synchronized Optional<Compactor.Result> take(Request request, List<Layer> writes) {
    if (due != null && due.family == request.family) {
      due = null;
    }
    try {
      while (underWay != null && underWay.family == request.family) {
        wait();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("interrupted");
    }
    return Optional.ofNullable(written)
        .filter(it -> it.request.equals(request) && it.layers == request.countChanging(writes))
        .map(Written::result);
  }

  /** Forgets all, and interrupts the writing, which might otherwise go on storing blobs. */
  @Override
  public synchronized void close() {
    closed = true;
    due = null;
    written = null;
    if (writer != null) {
      writer.interrupt();
    }
  }

  /** It is run where it is made, and never sent. */
  private record WriteEarlyStage(Request request, EarlySegments target) implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      EpochShard rows = (EpochShard) shard;
      List<Layer> writes = rows.takeWritten();
      Compactor.Result result =
          WriteSegmentsStage.withWriters(
              writers -> WriteSegmentsStage.write(request, rows, writes, writers));
      target.keep(new Written(request, request.countChanging(writes), result));
    }

    @Override
    public boolean waitsForStorage() {
      return true;
    }
  }
}
