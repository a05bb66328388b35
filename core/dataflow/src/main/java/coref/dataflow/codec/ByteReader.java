package coref.dataflow.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Objects;

/**
 * Reads what {@link ByteWriter} wrote. Malformed input ends in an {@link
 * IndexOutOfBoundsException}, and never allocates more than its own length.
 */
public final class ByteReader {
  private record InternedString(byte[] bytes, String text) {}

  /** Shared by all threads: whichever entry one of them sees is right. */
  private static final InternedString[] INTERNED = new InternedString[1024];

  private static final int MAX_INTERNED_LENGTH = 64;

  private final byte[] buffer;
  private int position;

  public ByteReader(byte[] buffer) {
    this.buffer = buffer;
  }

  /** How many bytes have been read. */
  public int position() {
    return position;
  }

  /** Goes on from another place. */
  public ByteReader seek(int position) {
    this.position = Objects.checkIndex(position, buffer.length + 1);
    return this;
  }

  /** Without moving on. */
  public byte byteAt(int position) {
    return buffer[position];
  }

  /** Of all that it can read. */
  public int length() {
    return buffer.length;
  }

  public boolean hasMore() {
    return position < buffer.length;
  }

  public long varint() {
    byte first = buffer[position++];
    return first >= 0 ? first : longVarint(first & 0x7F);
  }

  private long longVarint(long value) {
    for (int shift = 7; ; shift += 7) {
      byte next = buffer[position++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  /** A varint that fits a non-negative int. */
  public int count() {
    byte first = buffer[position++];
    return first >= 0
        ? first
        : (int) Objects.checkIndex(longVarint(first & 0x7F), Integer.MAX_VALUE + 1L);
  }

  /** A count of things that follow. Each takes a byte at least, so a corrupt one is refused. */
  public int items() {
    int count = count();
    return Objects.checkIndex(count, buffer.length - position + 1);
  }

  public long signed() {
    long value = varint();
    return (value >>> 1) ^ -(value & 1);
  }

  public long fixed64() {
    return (long) ByteWriter.LONG.get(buffer, take(8));
  }

  public long key() {
    int high = fixed32();
    long key = (long) (high >>> 1) << 32 | (buffer[position++] & 0xFFL) << 24;
    if ((high & 1) == 1) {
      int at = take(3);
      key |= (buffer[at] & 0xFF) << 16 | (buffer[at + 1] & 0xFF) << 8 | (buffer[at + 2] & 0xFF);
    }
    return key;
  }

  public long[] keys() {
    int count = count();
    Objects.checkFromIndexSize(position, count * 5L, buffer.length);
    long[] keys = new long[count];
    for (int i = 0; i < count; i++) {
      keys[i] = key();
    }
    return keys;
  }

  /** What {@link ByteWriter#fixed} wrote in one byte. */
  public int fixed8() {
    return buffer[position++] & 0xFF;
  }

  /** What {@link ByteWriter#fixed} wrote in two bytes. */
  public int fixed16() {
    int at = take(2);
    return (buffer[at] & 0xFF) | (buffer[at + 1] & 0xFF) << 8;
  }

  /** What {@link ByteWriter#fixed} wrote in three bytes. */
  public int fixed24() {
    int at = take(3);
    return (buffer[at] & 0xFF) | (buffer[at + 1] & 0xFF) << 8 | (buffer[at + 2] & 0xFF) << 16;
  }

  public int fixed32() {
    return (int) ByteWriter.INT.get(buffer, take(4));
  }

  /** Fills an array from an index on, as by {@link #fixed32}. */
  public void fixed32s(int[] values, int from) {
    int at = take(Integer.BYTES * (values.length - from));
    for (int i = from; i < values.length; i++, at += Integer.BYTES) {
      values[i] = (int) ByteWriter.INT.get(buffer, at);
    }
  }

  /** Fills an array of zeros with what {@link ByteWriter#fixed} wrote. */
  public void fixeds(long[] values, int width) {
    int at = take(width * values.length);
    long mask = width == 0 ? 0 : -1L >>> (Long.SIZE - Byte.SIZE * width);
    int i = 0;
    for (; i < values.length && at + Long.BYTES <= buffer.length; i++, at += width) {
      values[i] = (long) ByteWriter.LONG.get(buffer, at) & mask;
    }
    for (; i < values.length; i++) {
      for (int place = 0; place < width; place++) {
        values[i] |= (buffer[at++] & 0xFFL) << (Byte.SIZE * place);
      }
    }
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

  /** A {@link #string} that is one of a few, such as a key. It is seldom made, or hashed, anew. */
  public String internedString() {
    int length = count();
    int from = take(length);
    int slot = length == 0 ? 0 : 31 * (31 * length + buffer[from]) + 7 * buffer[position - 1];
    InternedString interned = INTERNED[slot & (INTERNED.length - 1)];
    if (interned == null
        || !Arrays.equals(interned.bytes, 0, interned.bytes.length, buffer, from, position)) {
      interned = new InternedString(since(from), new String(buffer, from, length, UTF_8));
      INTERNED[slot & (INTERNED.length - 1)] = length <= MAX_INTERNED_LENGTH ? interned : null;
    }
    return interned.text;
  }

  /** Passes what {@link #bytes} or {@link #string} would read. */
  public ByteReader skipBytes() {
    take(count());
    return this;
  }

  /** A copy of what was read from a position on. */
  public byte[] since(int from) {
    return Arrays.copyOfRange(buffer, from, position);
  }

  public byte[] bytes() {
    int length = count();
    int from = take(length);
    return Arrays.copyOfRange(buffer, from, from + length);
  }

  /** Makes something of a range of a buffer, which it must neither change nor keep. */
  public interface Decoder<T> {
    T apply(byte[] buffer, int from, int to);
  }

  /** Decodes what {@link #bytes()} would read, without a copy. */
  public <T> T bytes(Decoder<T> decoder) {
    int from = take(count());
    return decoder.apply(buffer, from, position);
  }

  private int take(int length) {
    int from = Objects.checkFromIndexSize(position, length, buffer.length);
    position += length;
    return from;
  }
}
