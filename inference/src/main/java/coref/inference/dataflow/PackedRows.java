package coref.inference.dataflow;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One table of one shard in memory. Rows lie back to back in a few chunks, because tens of millions
 * of small arrays cost the garbage collector as much time as the search takes.
 */
final class PackedRows {
  private static final int OFFSET_BITS = 18;
  private static final int MAX_CHUNK_BYTES = 1 << OFFSET_BITS;

  /**
   * A location is a chunk, an offset, and the length plus one, or 0 if the row is the whole chunk.
   */
  private final SortedRowIndex locations = new SortedRowIndex();

  private List<byte[]> chunks = new ArrayList<>();
  private int open = -1;
  private int used;
  private long written;
  private long dead;

  byte[] get(long key) {
    long place = locations.get(key);
    return place < 0 ? null : read(chunks, place);
  }

  void put(long key, byte[] row) {
    release(locations.put(key, append(row)));
  }

  void delete(long key) {
    release(locations.put(key, SortedRowIndex.NONE));
  }

  void scan(long first, long last, RowReader.Visitor visitor) {
    locations.scan(first, last, (key, place) -> visitor.visit(key, read(chunks, place)));
  }

  private long append(byte[] row) {
    written += row.length;
    if (row.length >= MAX_CHUNK_BYTES / 8) {
      chunks.add(row);
      return (long) (chunks.size() - 1) << (2 * OFFSET_BITS);
    }
    if (open < 0 || used + row.length >= chunks.get(open).length) {
      chunks.add(new byte[(int) Math.min(MAX_CHUNK_BYTES, row.length + 256 + written / 8)]);
      open = chunks.size() - 1;
      used = 0;
    }
    System.arraycopy(row, 0, chunks.get(open), used, row.length);
    used += row.length;
    return ((long) open << OFFSET_BITS | (used - row.length)) << OFFSET_BITS | (row.length + 1);
  }

  private static byte[] read(List<byte[]> chunks, long place) {
    byte[] chunk = chunks.get((int) (place >> (2 * OFFSET_BITS)));
    int offset = (int) (place >> OFFSET_BITS) & (MAX_CHUNK_BYTES - 1);
    int length = ((int) place & (MAX_CHUNK_BYTES - 1)) - 1;
    return length < 0 ? chunk : Arrays.copyOfRange(chunk, offset, offset + length);
  }

  /** Counts the row's bytes as dead, and repacks when half of all are. */
  private void release(long place) {
    if (place < 0) {
      return;
    }
    int length = ((int) place & (MAX_CHUNK_BYTES - 1)) - 1;
    dead += length < 0 ? read(chunks, place).length : length;
    if (2 * dead > written + locations.size()) {
      List<byte[]> old = chunks;
      chunks = new ArrayList<>();
      open = -1;
      written = 0;
      dead = 0;
      locations.replaceAll(kept -> append(read(old, kept)));
    }
  }
}
