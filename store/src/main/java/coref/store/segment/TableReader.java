package coref.store.segment;

import com.github.luben.zstd.ZstdDictDecompress;

/**
 * Reads one table of a segment. Thread-safe.
 *
 * <p>Every byte that an answer depends on is checked as it is read, since a mapped file can go bad
 * long after it was opened. Index entry i holds the last key of block i and the offset of its end;
 * entry 0 holds what comes before the first block.
 */
final class TableReader {
  private final Bytes bytes;
  private final TableHeader header;
  private final KeyFilter filter;
  private final double blocksPerKey;
  private final ZstdDictDecompress decompressor;

  TableReader(Bytes bytes, TableHeader header) {
    this.bytes = bytes;
    this.header = header;
    this.filter = new KeyFilter(bytes, header.filter(), header.filterLines());
    this.blocksPerKey = header.blocks() / (header.lastKey() - header.firstKey() + 1.0);
    this.decompressor =
        header.dictionary().length == 0 ? null : TextCodec.decompressor(header.dictionary());
  }

  byte[] get(long key) {
    if (key < header.firstKey() || key > header.lastKey() || !filter.mayHold(key)) {
      return null;
    }
    Block block = read(find(key), key);
    while (block.next() && block.key() <= key) {
      if (block.key() == key) {
        return block.row();
      }
    }
    return null;
  }

  RowCursor cursor(long first, long last) {
    return new Cursor(Math.max(first, header.firstKey()), Math.min(last, header.lastKey()));
  }

  long bytes(long first, long last) {
    if (first > header.lastKey() || last < header.firstKey()) {
      return 0;
    }
    long from = first <= header.firstKey() ? header.start() : end(find(first) - 1);
    long to = last >= header.lastKey() ? header.index() : end(find(last + 1) - 1);
    requireWholeIndex();
    double share = (double) (to - from) / (header.index() - header.start());
    return (long) (header.bytes() * Math.max(0, Math.min(1, share)));
  }

  void close() {
    if (decompressor != null) {
      decompressor.close();
    }
  }

  /**
   * The block that would hold the key. Keys are mostly uniform, so a guess in proportion lands near
   * it; doubling steps from there keep the cost logarithmic where they are not.
   */
  private int find(long key) {
    int blocks = header.blocks();
    int guess = Math.min(blocks, 1 + (int) ((key - header.firstKey()) * blocksPerKey));
    int below = guess - 1;
    int above = guess;
    for (int step = 1; below > 0 && lastKey(below) >= key; step *= 2) {
      above = below;
      below = Math.max(0, below - step);
    }
    for (int step = 1; above < blocks && lastKey(above) < key; step *= 2) {
      below = above;
      above = Math.min(blocks, above + step);
    }
    while (above - below > 1) {
      int middle = (below + above) >>> 1;
      if (lastKey(middle) < key) {
        below = middle;
      } else {
        above = middle;
      }
    }
    return above;
  }

  /** Reads a block, and makes sure that it is the one for the key. */
  private Block read(int block, long key) {
    long before = lastKey(block - 1);
    long last = lastKey(block);
    long start = end(block - 1);
    long end = end(block);
    if (key > before && key <= last && start < end && end <= header.index()) {
      byte[] stored = bytes.copy(start, end - start - Integer.BYTES);
      if (Block.check(stored, start, before, last) == bytes.fixed32(end - Integer.BYTES)) {
        return new Block(
            decompressor == null ? stored : TextCodec.decompress(stored, decompressor), before);
      }
    }
    throw new CorruptSegmentException(
        "block " + block + " of " + header.table().name() + " fails its check");
  }

  /**
   * A search of the index may touch a page that was cut off the file and still end well, and leave
   * the JVM's error to strike somewhere else. The filter lies behind the index, and checks itself.
   */
  private void requireWholeIndex() {
    var unused = filter.mayHold(0);
  }

  private long lastKey(int block) {
    return bytes.fixed64(header.index() + (long) block * TableHeader.INDEX_ENTRY_BYTES);
  }

  private long end(int block) {
    return bytes.fixed64(header.index() + (long) block * TableHeader.INDEX_ENTRY_BYTES + 8);
  }

  private final class Cursor implements RowCursor {
    private final long first;
    private final long last;
    private int number;
    private Block block;

    Cursor(long first, long last) {
      this.first = first;
      this.last = last;
    }

    @Override
    public boolean next() {
      if (block == null) {
        if (first > last) {
          return false;
        }
        number = find(first);
        requireWholeIndex();
        block = read(number, first);
      } else if (block.key() >= last) {
        return false;
      }
      do {
        if (!block.next()) {
          block = read(++number, block.key() + 1);
          block.next();
        }
      } while (block.key() < first);
      return block.key() <= last;
    }

    @Override
    public long key() {
      return block.key();
    }

    @Override
    public byte[] row() {
      return block.row();
    }
  }
}
