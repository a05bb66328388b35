package coref.store.worker;

import coref.inference.dataflow.Mail;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.dataflow.Tally;
import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
import coref.store.Pools;
import coref.store.compaction.Compactor;
import coref.store.lsm.SegmentFolder;
import coref.store.segment.Layer;
import coref.store.snapshot.Family;
import coref.store.snapshot.Format;
import coref.store.snapshot.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * An epoch's last stage: makes the shard's writes durable, compacts a little, and reports the new
 * stack of segments. A second run stores the same bytes as other blobs, which are collected later.
 */
public record WriteSegments(long epoch, Compactor.Limits limits, Format format) implements Stage {
  public static final String DELTA_BYTES = "delta_bytes";
  public static final String COMPACTED_BYTES = "compacted_bytes";

  /** A blob is mostly waited for. With more at once, a busy bookie would miss its deadlines. */
  private static final int FILES_AT_ONCE = 4;

  private static final ExecutorService FAMILIES =
      Executors.newCachedThreadPool(Pools.daemons("compactor"));

  /** In the distributor's format. */
  public WriteSegments(long epoch, Compactor.Limits limits) {
    this(epoch, limits, Format.CURRENT);
  }

  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    if (!format.equals(Format.CURRENT)) {
      throw new IllegalStateException(
          "the distributor writes %s, and this worker %s; run one version of coref on all nodes"
              .formatted(format, Format.CURRENT));
    }
    List<Segment> stack = new ArrayList<>();
    ExecutorService writers =
        Executors.newFixedThreadPool(FILES_AT_ONCE, Pools.daemons("segment-writer"));
    try {
      for (Compactor.Result result :
          Pools.runAll(FAMILIES, byFamily((EpochShard) shard, writers))) {
        tally.add(DELTA_BYTES, result.deltaBytes());
        tally.add(COMPACTED_BYTES, result.compactedBytes());
        stack.addAll(result.stack());
      }
    } finally {
      writers.shutdownNow();
    }
    ByteWriter note = new ByteWriter();
    Segment.write(stack, note);
    tally.note(note.toBytes());
  }

  private List<Callable<Compactor.Result>> byFamily(EpochShard rows, ExecutorService writers) {
    SegmentFolder folder = Site.current().segments();
    List<Layer> written = rows.takeWritten();
    List<Callable<Compactor.Result>> tasks = new ArrayList<>();
    for (Family family : Family.values()) {
      Compactor compactor =
          new Compactor(folder, writers, epoch, limits, family, rows.sharding(), rows.index());
      tasks.add(() -> compactor.add(rows.segments(), rows.published(), written));
    }
    return tasks;
  }

  /** Every shard's new stack. */
  public static List<List<Segment>> stacks(Tally tally) {
    return tally.notes().stream().map(note -> Segment.read(new ByteReader(note))).toList();
  }
}
