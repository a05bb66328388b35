package coref.store.epoch;

import coref.inference.stage.Mail;
import coref.inference.stage.Shard;
import coref.inference.stage.Stage;
import coref.inference.stage.Tally;
import coref.model.ByteReader;
import coref.model.ByteWriter;
import coref.store.Segment;
import coref.store.compaction.Compactor;
import java.io.IOException;
import java.io.UncheckedIOException;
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
    Compactor compactor =
        new Compactor(Site.current().segments(), epoch, limits, shard.sharding(), shard.index());
    try {
      Compactor.Result result = compactor.add(rows.segments(), rows.published(), rows.written());
      tally.add(DELTA_BYTES, result.deltaBytes());
      tally.add(COMPACTED_BYTES, result.compactedBytes());
      ByteWriter note = new ByteWriter();
      Segment.write(result.stack(), note);
      tally.note(note.toBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Every shard's new stack. */
  static List<List<Segment>> stacks(Tally tally) {
    return tally.notes().stream().map(note -> Segment.read(new ByteReader(note))).toList();
  }
}
