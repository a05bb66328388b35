package coref.inference.stage;

/** The tables of one shard, for reading. Nobody changes an array that was put or returned. */
public interface Rows {
  /** The row, or null. */
  byte[] get(Table table, long key);

  /** Visits the rows from {@code first} to {@code last}, both included, in the order of keys. */
  void scan(Table table, long first, long last, Visitor visitor);

  default void scan(Table table, Visitor visitor) {
    scan(table, 0, Long.MAX_VALUE, visitor);
  }

  /** Takes one row, and says whether to go on. It may not write to the table that it visits. */
  interface Visitor {
    boolean visit(long key, byte[] row);
  }
}
