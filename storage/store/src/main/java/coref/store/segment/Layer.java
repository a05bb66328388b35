package coref.store.segment;

import coref.dataflow.Table;
import coref.dataflow.TableSet;
import coref.dataflow.codec.ChunkReader;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Changes to a shard's tables, which hide what older layers say: a segment, or a stage's writes.
 */
public interface Layer {
  /** Stands for a deleted row. It is told from an empty row by {@link #isTombstone}. */
  @SuppressWarnings("MutablePublicArray")
  byte[] TOMBSTONE = new byte[0];

  static boolean isTombstone(byte[] row) {
    return row == TOMBSTONE;
  }

  /** The layer says nothing of keys before this. */
  default long firstKey() {
    return 0;
  }

  /** The layer says nothing of keys after this. */
  default long lastKey() {
    return Long.MAX_VALUE;
  }

  /** The tables that have rows or tombstones here. */
  List<Table> tables();

  /** The tables whose rows in older layers are all deleted. */
  TableSet cleared();

  /** The tables that it has rows of, or clears. */
  default TableSet tablesChanged() {
    return TableSet.of(tables()).union(cleared());
  }

  /** Null if this layer does not mention the key. */
  LayerRow get(int table, long key);

  /** For one thread's many look-ups in the table. */
  default Seeker seeker(int table) {
    return sought -> get(table, sought.key);
  }

  /** Looks keys up, fastest in ascending order. It is of no further use once it has thrown. */
  interface Seeker {
    /** Null if the layer does not mention the key. The row is valid until the next call. */
    LayerRow get(HashedKey sought);
  }

  /**
   * Streams the key's row through the parser, if it is stored whole and is {@linkplain
   * LargeRowReader#MIN_BYTES large}. Otherwise null, and {@link #get} has the answer.
   */
  default <T> T parseIfLarge(int table, long key, Function<ChunkReader, T> parser) {
    return null;
  }

  RowCursor cursor(int table, long first, long last);

  /** The same changes, with the patches that a stage has made in place of their rows. */
  default Layer asPatches() {
    return this;
  }

  /** The dictionary of the table's text, if it was trained and so suits other such text too. */
  default Optional<byte[]> trainedDictionary(int table) {
    return Optional.empty();
  }

  /** The bytes of a file from one offset up to another. */
  record FileRange(Path file, long from, long end) {
    public long bytes() {
      return end - from;
    }
  }

  /** Where the table lies on the disk, if it does. It may have other keys there too. */
  default Optional<FileRange> rangeOf(int table) {
    return Optional.empty();
  }

  /** About how many bytes the table's rows in this range take up. */
  long bytes(int table, long first, long last);
}
