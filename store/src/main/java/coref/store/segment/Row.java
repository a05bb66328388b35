package coref.store.segment;

/** What one layer says of one key. */
public interface Row {
  /** The row, a patch, or {@link Layer#TOMBSTONE}. */
  byte[] row();

  /** Whether it is only a {@link Patch} on what the older layers say. */
  default boolean isPatch() {
    return false;
  }
}
