package coref.store.compaction;

import coref.common.ThreadPools;
import coref.dataflow.Sharding;
import coref.store.lsm.SegmentCache;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Writes a shard's record anew from its {@link SurvivingRows}. */
public final class SurvivingRowRewriter {
  private static final int FILES = 16;

  private SurvivingRowRewriter() {}

  /**
   * Returns the segments that stand for those of the record, or of another family. They hold no
   * replaced or deleted row, and their dictionaries are made of their own rows.
   */
  public static List<Segment> rewrite(
      SurvivingRows record,
      TableFamily family,
      SegmentCache folder,
      long epoch,
      Sharding sharding,
      int shard)
      throws IOException {
    List<Segment> written = new ArrayList<>();
    for (KeySlice slice : KeySlice.of(sharding, shard).split(FILES)) {
      ThreadPools.checkInterrupted();
      folder
          .write(
              epoch,
              shard,
              family,
              slice.first(),
              slice.last(),
              writer -> record.rows().mergeInto(writer, slice.first(), slice.last(), List.of()))
          .ifPresent(written::add);
    }
    return written;
  }
}
