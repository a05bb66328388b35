package coref.dataflow;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Rows back to back in a few chunks, because millions of small arrays cost the garbage collector as
 * much time as the search takes. A row's <i>location</i> is a chunk, an offset, and the length plus
 * one, or 0 if the row is the whole chunk. It is never negative.
 */
public final class RowChunks {
  private static final int OFFSET_BITS = 18;
  private static final int MAX_CHUNK_BYTES = 1 << OFFSET_BITS;

  private final List<byte[]> chunks = new ArrayList<>();
  private int open = -1;
  private int used;
  private long written;

  /** The bytes of all rows. */
  long written() {
    return written;
  }

  /** Returns its location. */
  public long append(byte[] row) {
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

  public byte[] read(long place) {
    byte[] chunk = chunks.get((int) (place >> (2 * OFFSET_BITS)));
    int offset = (int) (place >> OFFSET_BITS) & (MAX_CHUNK_BYTES - 1);
    int length = ((int) place & (MAX_CHUNK_BYTES - 1)) - 1;
    return length < 0 ? chunk : Arrays.copyOfRange(chunk, offset, offset + length);
  }

  public int length(long place) {
    int length = ((int) place & (MAX_CHUNK_BYTES - 1)) - 1;
    return length < 0 ? read(place).length : length;
  }
}
