package coref.store.epoch;

import coref.inference.stage.Mail;
import coref.inference.stage.Shard;
import coref.inference.stage.Stage;
import coref.inference.stage.Tally;
import coref.model.ByteReader;
import coref.model.ByteWriter;
import coref.store.Family;
import coref.store.Segment;
import coref.store.compaction.Compactor;
import coref.store.segment.SegmentFolder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/**
 * An epoch's last stage: makes the shard's writes durable, compacts a little, and reports the new
 * stack of segments. A second run stores the same bytes as other blobs, which are collected later.
 */
record WriteSegments(long epoch, Compactor.Limits limits) implements Stage {
  static final String DELTA_BYTES = "delta_bytes";
  static final String COMPACTED_BYTES = "compacted_bytes";

  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    EpochShard rows = (EpochShard) shard;
    List<Segment> stack = new ArrayList<>();
    for (Family family : Family.values()) {
      Compactor.Result result = write(family, rows);
      tally.add(DELTA_BYTES, result.deltaBytes());
      tally.add(COMPACTED_BYTES, result.compactedBytes());
      stack.addAll(result.stack());
    }
    ByteWriter note = new ByteWriter();
    Segment.write(stack, note);
    tally.note(note.toBytes());
  }

  private Compactor.Result write(Family family, EpochShard rows) {
    SegmentFolder folder = Site.current().segments();
    try {
      return new Compactor(folder, epoch, limits, family, rows.sharding(), rows.index())
          .add(rows.segments(), rows.published(), rows.written());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Every shard's new stack. */
  static List<List<Segment>> stacks(Tally tally) {
    return tally.notes().stream().map(note -> Segment.read(new ByteReader(note))).toList();
  }
}
