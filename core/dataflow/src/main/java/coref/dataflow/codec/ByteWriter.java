package coref.dataflow.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growing buffer for rows and messages, which {@link ByteReader} reads back. Little-endian. */
public final class ByteWriter {
  public static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] buffer;
  private int size;

  public ByteWriter() {
    this(128);
  }

  /** With room for about this many bytes. */
  public ByteWriter(int capacity) {
    buffer = new byte[capacity];
  }

  /** One byte for each seven bits. A negative number takes ten: see {@link #signed}. */
  public ByteWriter varint(long value) {
    reserve(10);
    while ((value & ~0x7FL) != 0) {
      buffer[size++] = (byte) (value | 0x80);
      value >>>= 7;
    }
    buffer[size++] = (byte) value;
    return this;
  }

  /** A varint that is short for numbers near zero, of either sign. */
  public ByteWriter signed(long value) {
    return varint((value << 1) ^ (value >> 63));
  }

  public ByteWriter fixed64(long value) {
    reserve(8);
    LONG.set(buffer, size, value);
    size += 8;
    return this;
  }

  /** The lowest {@code width} bytes, of eight at most. */
  public ByteWriter fixed(long value, int width) {
    fixed64(value);
    size -= Long.BYTES - width;
    return this;
  }

  public ByteWriter fixed32(int value) {
    reserve(4);
    INT.set(buffer, size, value);
    size += 4;
    return this;
  }

  /** A non-negative long: five bytes if its lowest 24 bits are zero, and otherwise eight. */
  public ByteWriter key(long key) {
    boolean full = (key & 0xFFFFFF) != 0;
    reserve(8);
    INT.set(buffer, size, (int) (key >>> 32) << 1 | (full ? 1 : 0));
    INT.set(buffer, size + 4, Integer.reverseBytes((int) key));
    size += full ? 8 : 5;
    return this;
  }

  /** A count, then each {@link #key}. */
  public ByteWriter keys(long[] keys) {
    varint(keys.length);
    for (long key : keys) {
      key(key);
    }
    return this;
  }

  /** A count, then each value in eight bytes. */
  public ByteWriter longs(long[] values) {
    varint(values.length);
    for (long value : values) {
      fixed64(value);
    }
    return this;
  }

  public ByteWriter string(String value) {
    return bytes(value.getBytes(UTF_8));
  }

  /** A length, then the bytes. */
  public ByteWriter bytes(byte[] value) {
    return varint(value.length).raw(value, 0, value.length);
  }

  /** What another writer holds, as {@link #bytes(byte[])} would write it. */
  public ByteWriter bytes(ByteWriter other) {
    return varint(other.size).raw(other.buffer, 0, other.size);
  }

  /** The bytes alone, with no length. */
  public ByteWriter raw(byte[] source, int from, int length) {
    reserve(length);
    System.arraycopy(source, from, buffer, size, length);
    size += length;
    return this;
  }

  public int size() {
    return size;
  }

  /** Forgets what was written and keeps the buffer. */
  public ByteWriter clear() {
    size = 0;
    return this;
  }

  /** Its own array, whose first {@link #size} bytes count. It is valid until the next write. */
  public byte[] array() {
    return buffer;
  }

  public byte[] toBytes() {
    return Arrays.copyOf(buffer, size);
  }

  private void reserve(int more) {
    if (more > buffer.length - size) {
      grow(more);
    }
  }

  /** Apart, so that the compilers inline {@link #reserve} without it. */
  private void grow(int more) {
    buffer = Arrays.copyOf(buffer, Math.max(Math.addExact(size, more), buffer.length * 2));
  }
}
