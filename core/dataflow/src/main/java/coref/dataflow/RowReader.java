package coref.dataflow;

import coref.dataflow.codec.ChunkReader;
import java.util.function.Function;

/** The tables of one shard, for reading. Nobody changes an array that was put or returned. */
public interface RowReader {
  /** The row, or null. */
  byte[] get(Table table, long key);

  /**
   * What the parser makes of the row, or null without one. Stored rows that are large are streamed,
   * so this takes bounded memory if the parser does. The parser may be run more than once, and on
   * damaged bytes, so it must have no side effects.
   */
  default <T> T parse(Table table, long key, Function<ChunkReader, T> parser) {
    byte[] row = get(table, key);
    return row == null ? null : parser.apply(new ChunkReader(row));
  }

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
