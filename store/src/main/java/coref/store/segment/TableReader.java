package coref.store.segment;

import coref.model.ChunkReader;
import coref.store.segment.Bytes.Window;
import java.lang.ref.SoftReference;
import java.lang.ref.WeakReference;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;

/**
 * Reads one table of a segment. Thread-safe. Every byte is checked as it is read, since a file can
 * go bad long after it was opened.
 */
final class TableReader {
  /** Reads that follow each other closely grow, up to this. */
  private static final int MOST_READ_AHEAD = 64 << 10;

  private static final int GROWTH = 4;

  /** Copying so many bytes costs as much as a read, even of a file that is cached. */
  private static final int CLOSE = 8 << 10;

  private final Bytes bytes;
  private final TableHeader header;

  /** Null unless the blocks are compressed. */
  private final TextDictionary dictionary;

  /** Loaded at the first read. Soft, so that more segments never need more heap. */
  private volatile SoftReference<TableIndex> loaded = new SoftReference<>(null);

  /**
   * Stages look keys up in ascending order, and a day's are a few blocks apart, so the next is
   * often in what was read for the last. Weak, since a node has thousands of tables.
   */
  private volatile WeakReference<Place> recent = new WeakReference<>(Place.NONE);

  /** A block before its first row, and the stored bytes that it came from. */
  private static final class Place {
    static final Place NONE = new Place(Window.NONE, 0, null);

    final Window window;
    final int number;
    final RowBlock start;

    /** Where the last look-up in it stopped. Nobody moves that on. */
    volatile RowBlock reached;

    Place(Window window, int number, RowBlock start) {
      this.window = window;
      this.number = number;
      this.start = start;
    }

    Row find(long key) {
      RowBlock last = reached;
      RowBlock block = (last != null && last.key() < key ? last : start).copy();
      while (block.next()) {
        if (block.key() >= key) {
          reached = block;
          return block.key() == key ? block : null;
        }
      }
      return null;
    }
  }

  TableReader(Bytes bytes, TableHeader header) {
    this.bytes = bytes;
    this.dictionary =
        header.dictionary().length == 0 ? null : TextDictionary.open(header.dictionary());
    this.header = dictionary == null ? header : header.sharing(dictionary.stored());
  }

  Row get(long key) {
    if (key < header.firstKey() || key > header.lastKey()) {
      return null;
    }
    TableIndex index = index();
    if (!index.filter().mayHold(key)) {
      return null;
    }
    int number = index.find(key);
    // A false positive of the filter must not load another key's large row.
    return isLarge(index, number) && index.lastKey(number) != key
        ? null
        : lookUp(index, number).find(key);
  }

  <T> T parseIfLarge(long key, Function<ChunkReader, T> parser) {
    if (dictionary != null || key < header.firstKey() || key > header.lastKey()) {
      return null;
    }
    TableIndex index = index();
    int number = index.find(key);
    return isLarge(index, number) && index.lastKey(number) == key
        ? new LargeRow(bytes, index.end(number - 1), index.end(number)).parse(parser)
        : null;
  }

  /** Such a block holds one row, so the index knows its key. */
  private static boolean isLarge(TableIndex index, int number) {
    return index.end(number) - index.end(number - 1) >= LargeRow.MIN_BYTES;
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
    return Optional.ofNullable(dictionary).flatMap(TextDictionary::ifTrained);
  }

  void close() {
    if (dictionary != null) {
      dictionary.close();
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

  private Place lookUp(TableIndex index, int number) {
    Place last = Objects.requireNonNullElse(recent.get(), Place.NONE);
    if (last.number == number) {
      return last;
    }
    try {
      Place place = move(last, index, number, header.index());
      recent = new WeakReference<>(place);
      return place;
    } catch (CorruptSegmentException e) {
      // The read will be repeated on a fresh copy.
      recent.clear();
      throw e;
    }
  }

  /** Goes to a block, and reads ahead no further than {@code limit}. */
  private Place move(Place last, TableIndex index, int number, long limit) {
    long start = index.end(number - 1);
    long end = index.end(number);
    Window window = last.window;
    if (!window.holds(start, end)) {
      boolean close = window.from() <= start && start < window.end() + CLOSE;
      long ahead = close ? Math.min(MOST_READ_AHEAD, (long) GROWTH * window.bytes().length) : 0;
      window = bytes.window(start, (int) (Math.max(end, Math.min(limit, start + ahead)) - start));
    }
    return new Place(window, number, open(index, number, window));
  }

  private RowBlock open(TableIndex index, int number, Window window) {
    byte[] stored = window.bytes();
    int from = (int) (index.end(number - 1) - window.from());
    int to = (int) (index.end(number) - window.from()) - Integer.BYTES;
    if (!RowBlock.isIntact(stored, from, to)) {
      throw new CorruptSegmentException(
          "block " + number + " of " + header.table().name() + " fails its check");
    }
    long before = index.lastKey(number - 1);
    if (dictionary == null) {
      return new RowBlock(stored, from, to, before);
    }
    byte[] plain = dictionary.decompress(stored, from, to);
    return new RowBlock(plain, 0, plain.length, before);
  }

  private final class Cursor implements RowCursor {
    private final long first;
    private final long last;
    private TableIndex index;
    private int finalBlock;
    private Place place;
    private RowBlock block;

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
        enter(lookUp(index, index.find(first)));
      } else if (block.key() >= last) {
        return false;
      }
      do {
        if (!block.next()) {
          enterNext();
          block.next();
        }
      } while (block.key() < first);
      return block.key() <= last;
    }

    private boolean lacksGroup() {
      return header.table().kind().isGrouped()
          && KeyFilter.inOneGroup(first, last)
          && !index().filter().mayHoldGroupOf(first);
    }

    private void enterNext() {
      if (place.number >= finalBlock) {
        throw new CorruptSegmentException(header.table().name() + " ends before its last key");
      }
      enter(move(place, index, place.number + 1, index.end(finalBlock)));
    }

    private void enter(Place next) {
      place = next;
      block = next.start.copy();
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
