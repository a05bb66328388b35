package coref.store.worker;

import coref.store.segment.SegmentReader;
import java.io.Serializable;

/** What one stage changed in one shard: an uncompressed segment, or no bytes for no change. */
public record StageWrites(byte[] bytes) implements Serializable {
  public static final StageWrites NONE = new StageWrites(new byte[0]);

  public boolean isEmpty() {
    return bytes.length == 0;
  }

  /** One bit for each table that it changes. */
  public long tables() {
    return isEmpty() ? 0 : SegmentReader.of(bytes).tablesChanged();
  }
}
