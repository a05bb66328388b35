package coref.store.segment;

/**
 * Steps through rows in the order of their keys, tombstones included. It starts before the first.
 */
public interface RowCursor extends LayerRow {
  /** Moves to the next row, and says whether there is one. */
  boolean next();

  long key();
}
