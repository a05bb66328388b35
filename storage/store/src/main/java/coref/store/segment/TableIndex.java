package coref.store.segment;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A table's index and filter, in the heap: about 3% of its size. Blocks are numbered from 1. Entry
 * i holds the last key of block i and the offset of its end; entry 0 holds what comes before the
 * first block.
 */
final class TableIndex {
  private final long[] lastKeys;
  private final long[] ends;
  private final KeyBloomFilter filter;
  private final double blocksPerKey;

  TableIndex(SegmentBytes bytes, TableHeader header) {
    byte[] stored = bytes.copy(header.index(), header.indexBytes());
    if (RowBlock.crc(stored, 0, stored.length) != header.indexChecksum()) {
      throw new CorruptSegmentException(
          "the index of " + header.table().name() + " fails its check");
    }
    long filterBytes = stored.length - (long) header.blocks() * (Long.BYTES + Integer.BYTES);
    require(filterBytes >= KeyBloomFilter.LINE_WORDS * Long.BYTES, header);
    ByteBuffer in = ByteBuffer.wrap(stored).order(ByteOrder.LITTLE_ENDIAN);
    lastKeys = new long[header.blocks() + 1];
    ends = new long[header.blocks() + 1];
    lastKeys[0] = header.firstKey() - 1;
    ends[0] = header.start();
    for (int block = 1; block <= header.blocks(); block++) {
      lastKeys[block] = in.getLong();
      ends[block] = ends[block - 1] + in.getInt();
    }
    require(
        ends[header.blocks()] == header.index() && lastKeys[header.blocks()] == header.lastKey(),
        header);
    long[] words = new long[in.remaining() / Long.BYTES];
    in.asLongBuffer().get(words);
    filter = new KeyBloomFilter(words, header.firstKey(), header.keysPerLine());
    blocksPerKey = header.blocks() / (header.lastKey() - header.firstKey() + 1.0);
  }

  /** One that was made again from the blocks, with a filter that lets every key pass. */
  TableIndex(long[] lastKeys, long[] ends, TableHeader header) {
    this.lastKeys = lastKeys;
    this.ends = ends;
    long[] words = new long[KeyBloomFilter.LINE_WORDS];
    Arrays.fill(words, -1);
    filter = new KeyBloomFilter(words, header.firstKey(), KeyBloomFilter.HASHED);
    blocksPerKey = blocks() / (header.lastKey() - header.firstKey() + 1.0);
  }

  int blocks() {
    return lastKeys.length - 1;
  }

  private static void require(boolean fits, TableHeader header) {
    if (!fits) {
      throw new CorruptSegmentException(
          "the index of " + header.table().name() + " does not fit its header");
    }
  }

  KeyBloomFilter filter() {
    return filter;
  }

  long lastKey(int block) {
    return lastKeys[block];
  }

  long end(int block) {
    return ends[block];
  }

  /**
   * The block that would hold a key of the table's range. Keys are mostly uniform, so interpolation
   * lands near it; galloping from there keeps the cost logarithmic where they are not.
   */
  int find(long key) {
    int blocks = lastKeys.length - 1;
    int guess = Math.min(blocks, 1 + (int) ((key - (lastKeys[0] + 1)) * blocksPerKey));
    int below = guess - 1;
    int above = guess;
    for (int step = 1; below > 0 && lastKeys[below] >= key; step *= 2) {
      above = below;
      below = Math.max(0, below - step);
    }
    for (int step = 1; above < blocks && lastKeys[above] < key; step *= 2) {
      below = above;
      above = Math.min(blocks, above + step);
    }
    while (above - below > 1) {
      int middle = (below + above) >>> 1;
      if (lastKeys[middle] < key) {
        below = middle;
      } else {
        above = middle;
      }
    }
    return above;
  }
}
