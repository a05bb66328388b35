package coref.dataflow.codec;

import java.util.Iterator;
import java.util.List;

/**
 * Reads what a {@link ByteWriter} wrote, like {@link ByteReader}, but from one chunk after another,
 * so that the bytes need not all be in memory.
 */
public final class ChunkReader {
  private final Iterator<byte[]> chunks;
  private byte[] chunk = {};
  private int position;

  public ChunkReader(Iterator<byte[]> chunks) {
    this.chunks = chunks;
  }

  public ChunkReader(byte[] bytes) {
    this(List.of(bytes).iterator());
  }

  public boolean hasMore() {
    while (position == chunk.length && chunks.hasNext()) {
      chunk = chunks.next();
      position = 0;
    }
    return position < chunk.length;
  }

  public long varint() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = next();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  public long fixed64() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
      value |= (next() & 0xFFL) << shift;
    }
    return value;
  }

  /** The same as {@link ByteReader#key}. */
  public long key() {
    ByteWriter key = new ByteWriter();
    copy(5, key);
    copy((key.toBytes()[0] & 1) == 1 ? 3 : 0, key);
    return new ByteReader(key.toBytes()).key();
  }

  /** Copies this many bytes. */
  public void copy(int count, ByteWriter out) {
    for (int left = count; left > 0; ) {
      requireMore();
      int length = Math.min(left, chunk.length - position);
      out.raw(chunk, position, length);
      position += length;
      left -= length;
    }
  }

  /** Copies all that is left. */
  public void copyRest(ByteWriter out) {
    while (hasMore()) {
      copy(chunk.length - position, out);
    }
  }

  /** All that is left, or null if that is more than so many bytes. */
  public byte[] restUpTo(int most) {
    ByteWriter out = new ByteWriter();
    while (hasMore()) {
      if (chunk.length - position > most - out.size()) {
        return null;
      }
      copy(chunk.length - position, out);
    }
    return out.toBytes();
  }

  private byte next() {
    requireMore();
    return chunk[position++];
  }

  private void requireMore() {
    if (!hasMore()) {
      throw new IndexOutOfBoundsException("read past the last chunk");
    }
  }
}
