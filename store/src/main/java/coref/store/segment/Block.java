package coref.store.segment;

import static coref.inference.stage.Sharding.SHORT_KEY_ZEROS;

import coref.model.ByteWriter;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** A few neighbouring rows of one table: the unit that is checked, and compressed. */
final class Block {
  private final byte[] bytes;
  private long key;
  private int rowStart;
  private int rowEnd;
  private boolean tombstone;

  /** A block whose keys all come after {@code before}. */
  Block(byte[] bytes, long before) {
    this.bytes = bytes;
    this.key = before;
  }

  static void append(ByteWriter block, long keyGap, byte[] row) {
    boolean isShort = Long.numberOfTrailingZeros(keyGap) >= SHORT_KEY_ZEROS;
    block
        .varint(isShort ? keyGap >>> (SHORT_KEY_ZEROS - 1) | 1 : keyGap << 1)
        .varint(Layer.isTombstone(row) ? 0 : row.length + 1L)
        .raw(row, 0, row.length);
  }

  /** Covers what the index says of the block too, so that the index needs no check of its own. */
  static int check(byte[] stored, long offset, long before, long last) {
    long place = KeyFilter.mix(KeyFilter.mix(KeyFilter.mix(offset) + before) + last);
    return crc(stored) ^ (int) place;
  }

  static int crc(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, bytes.length);
    return (int) crc.getValue();
  }

  boolean next() {
    if (rowEnd == bytes.length) {
      return false;
    }
    rowStart = rowEnd;
    long gap = varint();
    key += (gap >>> 1) << ((gap & 1) * SHORT_KEY_ZEROS);
    int size = (int) varint();
    tombstone = size == 0;
    rowEnd = rowStart + Math.max(0, size - 1);
    return true;
  }

  long key() {
    return key;
  }

  byte[] row() {
    return tombstone ? Layer.TOMBSTONE : Arrays.copyOfRange(bytes, rowStart, rowEnd);
  }

  private long varint() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = bytes[rowStart++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }
}
