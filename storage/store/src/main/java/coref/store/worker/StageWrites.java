package coref.store.worker;

import coref.dataflow.TableSet;
import coref.store.lsm.SegmentCache.SegmentContents;
import coref.store.segment.Layer;
import coref.store.segment.SegmentBytes;
import coref.store.segment.SegmentReader;
import coref.store.segment.SegmentWriter;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.Serializable;
import java.nio.ByteBuffer;

/**
 * What one stage changed in one shard, or no bytes for no change. Those are two uncompressed
 * segments, and the length of the first. The second has the rows, which later stages read. The
 * first has some of them again as patches, which is how they will be stored.
 */
@SuppressWarnings("ArrayRecordComponent")
public record StageWrites(byte[] bytes) implements Serializable {
  public static final StageWrites NONE = new StageWrites(new byte[0]);

  /** The patches are asked for first, so that each table's rows can be let go once written. */
  static StageWrites of(long expectedBytes, SegmentContents patches, SegmentContents rows)
      throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream(Math.toIntExact(expectedBytes));
    SegmentWriter ofPatches = new SegmentWriter(out, false);
    patches.writeTo(ofPatches);
    ofPatches.finish();
    int startOfRows = out.size();
    SegmentWriter ofRows = new SegmentWriter(out, false);
    rows.writeTo(ofRows);
    ofRows.finish();
    new DataOutputStream(out).writeInt(startOfRows);
    return new StageWrites(out.toByteArray());
  }

  public boolean isEmpty() {
    return bytes.length == 0;
  }

  /** The tables that it changes. */
  public TableSet tables() {
    return isEmpty() ? TableSet.NONE : layer().tablesChanged();
  }

  /** It must not be empty. */
  Layer layer() {
    int end = bytes.length - Integer.BYTES;
    int startOfRows = ByteBuffer.wrap(bytes).getInt(end);
    return new StageLayer(
        new SegmentReader(SegmentBytes.wrap(bytes, startOfRows, end)),
        new SegmentReader(SegmentBytes.wrap(bytes, 0, startOfRows)),
        /* showsPatches= */ false);
  }
}
