package coref.store.worker;

import java.io.Serializable;

/** What one stage changed in one shard: an uncompressed segment, or no bytes for no change. */
public record Writes(byte[] bytes) implements Serializable {
  public static final Writes NONE = new Writes(new byte[0]);

  public boolean isEmpty() {
    return bytes.length == 0;
  }
}
