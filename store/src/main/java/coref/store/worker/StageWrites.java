package coref.store.worker;

import java.io.Serializable;

/** What one stage changed in one shard: an uncompressed segment, or no bytes for no change. */
public record StageWrites(byte[] bytes) implements Serializable {
  public static final StageWrites NONE = new StageWrites(new byte[0]);

  public boolean isEmpty() {
    return bytes.length == 0;
  }
}
