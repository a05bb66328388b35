package coref.store.segment;

import coref.store.patch.RowPatch;

/** What one layer says of one key. */
public interface LayerRow {
  /** The row, a patch, or {@link Layer#TOMBSTONE}. */
  byte[] row();

  /** Whether it is only a {@link RowPatch} on what the older layers say. */
  default boolean isPatch() {
    return false;
  }
}
