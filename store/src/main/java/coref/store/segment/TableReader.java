package coref.store.segment;

import com.github.luben.zstd.ZstdDictDecompress;
import coref.inference.stage.Table;
import java.lang.ref.SoftReference;
import java.util.Optional;

/**
 * Reads one table of a segment. Thread-safe. Every byte is checked as it is read, since a file can
 * go bad long after it was opened.
 */
final class TableReader {
  /** A scan reads twice as much each time, up to this. */
  private static final int MOST_READ_AHEAD = 64 << 10;

  private static final int LARGEST_KEPT = 8 << 10;

  private final Bytes bytes;
  private final TableHeader header;
  private final ZstdDictDecompress decompressor;
  private final boolean trained;

  /** Loaded at the first read. Soft, so that more segments never need more heap. */
  private volatile SoftReference<TableIndex> loaded = new SoftReference<>(null);

  /** Stages look keys up in ascending order, so the next is often in the same block. */
  private volatile Recent recent = new Recent(0, null);

  private record Recent(int number, RowBlock start) {}

  TableReader(Bytes bytes, TableHeader header) {
    this.bytes = bytes;
    this.header = header;
    byte[] dictionary = TextCodec.unpack(header.dictionary());
    this.decompressor = dictionary.length == 0 ? null : new ZstdDictDecompress(dictionary);
    this.trained = TextCodec.isTrained(dictionary);
  }

  Row get(long key) {
    if (key < header.firstKey() || key > header.lastKey()) {
      return null;
    }
    TableIndex index = index();
    if (!index.mayHold(key)) {
      return null;
    }
    RowBlock block = blockAt(index, index.find(key));
    while (block.next() && block.key() <= key) {
      if (block.key() == key) {
        return block;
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
    long from = first <= header.firstKey() ? header.start() : startOfBlockWith(first);
    long to = last >= header.lastKey() ? header.index() : startOfBlockWith(last + 1);
    return (long) (header.bytes() * ((double) (to - from) / (header.index() - header.start())));
  }

  Optional<byte[]> trainedDictionary() {
    return trained ? Optional.of(header.dictionary()) : Optional.empty();
  }

  void close() {
    if (decompressor != null) {
      decompressor.close();
    }
  }

  private long startOfBlockWith(long key) {
    TableIndex index = index();
    return index.end(index.find(key) - 1);
  }

  private TableIndex index() {
    TableIndex index = loaded.get();
    if (index == null) {
      index = new TableIndex(bytes, header);
      loaded = new SoftReference<>(index);
    }
    return index;
  }

  private RowBlock blockAt(TableIndex index, int number) {
    Recent last = recent;
    if (last.number == number) {
      return last.start.copy();
    }
    RowBlock block = open(index, number, read(index, number, number), 0);
    if (block.size() <= LARGEST_KEPT) {
      recent = new Recent(number, block.copy());
    }
    return block;
  }

  private byte[] read(TableIndex index, int firstBlock, int lastBlock) {
    long start = index.end(firstBlock - 1);
    return bytes.copy(start, (int) (index.end(lastBlock) - start));
  }

  /** Checks the block that was read into {@code stored}, from this offset on. */
  private RowBlock open(TableIndex index, int number, byte[] stored, int from) {
    int to = from + (int) (index.end(number) - index.end(number - 1)) - Integer.BYTES;
    if (!RowBlock.isIntact(stored, from, to)) {
      throw new CorruptSegmentException(
          "block " + number + " of " + header.table().name() + " fails its check");
    }
    long before = index.lastKey(number - 1);
    if (decompressor == null) {
      return new RowBlock(stored, from, to, before);
    }
    byte[] plain = TextCodec.decompress(stored, from, to, decompressor);
    return new RowBlock(plain, 0, plain.length, before);
  }

  private final class Cursor implements RowCursor {
    private final long first;
    private final long last;
    private TableIndex index;
    private int finalBlock;
    private int number;
    private RowBlock block;

    /** Some blocks as they are stored, and their offset in the file. */
    private byte[] ahead = {};

    private long aheadStart;

    Cursor(long first, long last) {
      this.first = first;
      this.last = last;
    }

    @Override
    public boolean next() {
      if (block == null) {
        if (first > last || lacksGroup()) {
          return false;
        }
        index = index();
        finalBlock = index.find(last);
        enter(index.find(first));
      } else if (block.key() >= last) {
        return false;
      }
      do {
        if (!block.next()) {
          enter(number + 1);
          block.next();
        }
      } while (block.key() < first);
      return block.key() <= last;
    }

    private boolean lacksGroup() {
      long group = KeyFilter.groupOf(first);
      return header.table().kind() == Table.Kind.GROUPED
          && group == KeyFilter.groupOf(last)
          && !index().mayHold(group);
    }

    private void enter(int next) {
      if (next > finalBlock) {
        throw new CorruptSegmentException(header.table().name() + " ends before its last key");
      }
      long start = index.end(next - 1);
      if (start >= aheadStart + ahead.length) {
        long limit = start + Math.min(MOST_READ_AHEAD, 2L * ahead.length);
        int upTo = next;
        while (upTo < finalBlock && index.end(upTo + 1) <= limit) {
          upTo++;
        }
        ahead = read(index, next, upTo);
        aheadStart = start;
      }
      block = open(index, next, ahead, (int) (start - aheadStart));
      number = next;
    }

    @Override
    public long key() {
      return block.key();
    }

    @Override
    public byte[] row() {
      return block.row();
    }

    @Override
    public boolean isPatch() {
      return block.isPatch();
    }
  }
}
