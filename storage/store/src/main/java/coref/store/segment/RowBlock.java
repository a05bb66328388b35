package coref.store.segment;

import static coref.dataflow.Sharding.SHORT_KEY_ZEROS;

import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.ChunkReader;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** A few neighbouring rows of one table: the unit that is checked, and compressed. */
final class RowBlock implements LayerRow {
  // A row's size is stored plus FIRST_SIZE, and the numbers below that are marks.
  private static final int TOMBSTONE = 0;
  private static final int PATCH = 1;
  private static final int FIRST_SIZE = 2;

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final VarHandle CHECKSUM =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private final byte[] bytes;
  private final int start;
  private final int end;
  private final long before;

  /** The key of the row before the present one. */
  private long passed;

  private long key;
  private int rowStart;
  private int rowEnd;
  private boolean tombstone;
  private boolean patch;

  /** The block in this part of the bytes, whose keys all come after {@code before}. */
  RowBlock(byte[] bytes, int start, int end, long before) {
    this.bytes = bytes;
    this.start = start;
    this.before = before;
    this.passed = before;
    this.rowEnd = start;
    this.end = end;
    this.key = before;
  }

  static void append(ByteWriter block, long keyGap, byte[] row, boolean patch) {
    boolean isShort = Long.numberOfTrailingZeros(keyGap) >= SHORT_KEY_ZEROS;
    block.varint(isShort ? keyGap >>> (SHORT_KEY_ZEROS - 1) | 1 : keyGap << 1);
    if (patch) {
      block.varint(PATCH);
    }
    block
        .varint(Layer.isTombstone(row) ? TOMBSTONE : row.length + (long) FIRST_SIZE)
        .raw(row, 0, row.length);
  }

  /** Reads up to the first row's bytes, and says whether they are a patch. */
  static boolean startsWithPatch(ChunkReader block) {
    var unusedKeyGap = block.varint();
    return block.varint() == PATCH;
  }

  /** Whether a stored block is followed by its checksum. */
  static boolean isIntact(byte[] stored, int start, int end, int mask) {
    return (crc(stored, start, end) ^ mask) == (int) CHECKSUM.get(stored, end);
  }

  static int crc(byte[] bytes, int start, int end) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, start, end - start);
    return (int) crc.getValue();
  }

  /** Moves to the first row at or after the key, which must not lie after the block's last. */
  void seek(long sought) {
    if (sought <= passed) {
      rowEnd = start;
      key = before;
      passed = before;
    }
    while (key < sought) {
      if (!next()) {
        throw new CorruptSegmentException("a block ends before its last key");
      }
    }
  }

  boolean next() {
    if (rowEnd == end) {
      return false;
    }
    rowStart = rowEnd;
    passed = key;
    long gap = varint();
    key += (gap >>> 1) << ((gap & 1) * SHORT_KEY_ZEROS);
    int size = size();
    patch = size == PATCH;
    size = patch ? size() : size;
    tombstone = size == TOMBSTONE;
    rowEnd = rowStart + Math.max(0, size - FIRST_SIZE);
    if (rowEnd < rowStart || rowEnd > end) {
      throw overrun();
    }
    return true;
  }

  long key() {
    return key;
  }

  @Override
  public boolean isPatch() {
    return patch;
  }

  @Override
  public byte[] row() {
    return tombstone ? Layer.TOMBSTONE : Arrays.copyOfRange(bytes, rowStart, rowEnd);
  }

  private static CorruptSegmentException overrun() {
    return new CorruptSegmentException("a row runs over the end of its block");
  }

  /** Without a branch on its length, which would be mispredicted for every other key. */
  private long varint() {
    if (rowStart + Long.BYTES <= bytes.length) {
      long word = (long) WORD.get(bytes, rowStart);
      long stops = ~word & 0x8080_8080_8080_8080L;
      if (stops != 0) {
        rowStart += Long.numberOfTrailingZeros(stops) / Byte.SIZE + 1;
        word &= stops ^ (stops - 1);
        word = (word & 0x007F_007F_007F_007FL) | (word & 0x7F00_7F00_7F00_7F00L) >>> 1;
        word = (word & 0x0000_3FFF_0000_3FFFL) | (word & 0x3FFF_0000_3FFF_0000L) >>> 2;
        return (word & 0x0FFF_FFFFL) | (word & 0x0FFF_FFFF_0000_0000L) >>> 4;
      }
    }
    return longVarint();
  }

  /** Most rows are short. */
  private int size() {
    return rowStart < end && bytes[rowStart] >= 0 ? bytes[rowStart++] : (int) varint();
  }

  private long longVarint() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      if (rowStart >= end) {
        throw overrun();
      }
      byte next = bytes[rowStart++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }
}
