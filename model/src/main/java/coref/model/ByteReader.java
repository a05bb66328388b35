package coref.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Objects;

/**
 * Reads what {@link ByteWriter} wrote. Malformed input ends in an {@link
 * IndexOutOfBoundsException}, and never allocates more than its own length.
 */
public final class ByteReader {
  private final byte[] buffer;
  private int position;

  public ByteReader(byte[] buffer) {
    this.buffer = buffer;
  }

  public boolean hasMore() {
    return position < buffer.length;
  }

  public long varint() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = buffer[position++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  /** A varint that fits a non-negative int. */
  public int count() {
    return (int) Objects.checkIndex(varint(), Integer.MAX_VALUE + 1L);
  }

  public long signed() {
    long value = varint();
    return (value >>> 1) ^ -(value & 1);
  }

  public long fixed64() {
    return (long) ByteWriter.LONG.get(buffer, take(8));
  }

  public int fixed32() {
    return (int) ByteWriter.INT.get(buffer, take(4));
  }

  public long[] longs() {
    int count = count();
    Objects.checkFromIndexSize(position, count * 8L, buffer.length);
    long[] values = new long[count];
    for (int i = 0; i < count; i++) {
      values[i] = fixed64();
    }
    return values;
  }

  public String string() {
    int length = count();
    return new String(buffer, take(length), length, UTF_8);
  }

  public byte[] bytes() {
    int length = count();
    int from = take(length);
    return Arrays.copyOfRange(buffer, from, from + length);
  }

  private int take(int length) {
    int from = Objects.checkFromIndexSize(position, length, buffer.length);
    position += length;
    return from;
  }
}
