package coref.query.index;

/** Which of an epoch's skips its cut this is. Nearly all epochs have only one. */
public enum PassPosition {
  ONLY,
  EARLIER,
  LAST,

  /** Indexes mentions whose entities earlier snapshots have shown, and so adds no history. */
  REBUILD;

  public static PassPosition of(boolean first, boolean last) {
    return last ? first ? ONLY : LAST : EARLIER;
  }
}
