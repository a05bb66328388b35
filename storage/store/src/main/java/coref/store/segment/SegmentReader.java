package coref.store.segment;

import com.github.luben.zstd.ZstdException;
import coref.dataflow.Table;
import coref.dataflow.TableSet;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ChunkReader;
import coref.store.segment.SegmentBytes.Salt;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Reads what {@link SegmentWriter} wrote. Thread-safe. Any method may throw {@link
 * CorruptSegmentException}; none gives a wrong answer.
 */
public final class SegmentReader implements Layer {
  /** Its filters are all hashed, and its headers do not say so. */
  static final int OLDEST_VERSION = 6;

  static final int FOOTER_BYTES = 8;
  static final int HEADER_BYTES = 12;

  private final TableSet cleared;
  private final List<Table> tables;
  private final TableReader[] readers = new TableReader[Table.MAX_TABLES];

  public SegmentReader(SegmentBytes bytes) {
    this(bytes, version(bytes));
  }

  SegmentReader(SegmentBytes bytes, int version) {
    ByteReader contents = new ByteReader(contents(bytes, version));
    List<Table> found = new ArrayList<>();
    try {
      cleared = TableSet.read(contents);
      for (int left = contents.count(); left > 0; left--) {
        TableHeader header = TableHeader.readFrom(contents, version);
        found.add(header.table());
        readers[header.table().id()] = new TableReader(bytes, header);
      }
    } catch (IndexOutOfBoundsException | IllegalArgumentException | ZstdException e) {
      throw new CorruptSegmentException("its list of tables is malformed: " + e.getMessage());
    }
    tables = List.copyOf(found);
  }

  /** For a segment whose list of tables is lost. */
  SegmentReader(SegmentBytes bytes, Landmarks found) {
    cleared = found.cleared();
    tables = found.headers().stream().map(TableHeader::table).toList();
    found.headers().forEach(it -> readers[it.table().id()] = new TableReader(bytes, it));
  }

  /** Takes the salt from the bytes, so it does not check which segment they are. */
  public static SegmentReader of(byte[] segment) {
    SegmentBytes bytes = SegmentBytes.wrap(segment);
    return new SegmentReader(
        version(bytes) == SegmentWriter.VERSION
            ? bytes.withSalt(new ByteReader(bytes.copy(HEADER_BYTES, Integer.BYTES)).fixed32())
            : bytes);
  }

  static int version(SegmentBytes bytes) {
    ByteReader head = new ByteReader(bytes.copy(0, HEADER_BYTES));
    if (head.fixed64() != SegmentWriter.MAGIC) {
      throw new CorruptSegmentException("it does not begin like a segment");
    }
    int version = head.fixed32();
    if (version < OLDEST_VERSION || version > SegmentWriter.VERSION) {
      throw new CorruptSegmentException(
          "its version is %d; this build reads %d to %d"
              .formatted(version, OLDEST_VERSION, SegmentWriter.VERSION));
    }
    return version;
  }

  private static byte[] contents(SegmentBytes bytes, int version) {
    long end = bytes.length() - FOOTER_BYTES;
    ByteReader footer = new ByteReader(bytes.copy(end, FOOTER_BYTES));
    int length = footer.fixed32();
    byte[] contents = bytes.copy(end - length, length);
    if (length == 0 || checksum(contents, version, bytes.salt()) != footer.fixed32()) {
      throw new CorruptSegmentException("its list of tables fails its check");
    }
    return contents;
  }

  /** The offset of a list of tables that has passed its check. */
  static long startOfContents(SegmentBytes bytes) {
    long end = bytes.length() - FOOTER_BYTES;
    int length = new ByteReader(bytes.copy(end, FOOTER_BYTES)).fixed32();
    return end - length;
  }

  /** It covers the version too, or one wrong bit could make a file pass for an older one. */
  static int checksum(byte[] contents, int version, int salt) {
    return RowBlock.crc(contents, 0, contents.length)
        ^ (version - OLDEST_VERSION)
        ^ Salt.mask(salt, 0);
  }

  @Override
  public List<Table> tables() {
    return tables;
  }

  @Override
  public TableSet cleared() {
    return cleared;
  }

  @Override
  public LayerRow get(int table, long key) {
    return readers[table] == null ? null : readers[table].get(key);
  }

  @Override
  public Seeker seeker(int table) {
    return readers[table] == null ? sought -> null : readers[table].seeker();
  }

  @Override
  public <T> T parseIfLarge(int table, long key, Function<ChunkReader, T> parser) {
    return readers[table] == null ? null : readers[table].parseIfLarge(key, parser);
  }

  @Override
  public RowCursor cursor(int table, long first, long last) {
    return readers[table] == null
        ? new MergedCursor(List.of())
        : readers[table].cursor(first, last);
  }

  @Override
  public Optional<byte[]> trainedDictionary(int table) {
    return Optional.ofNullable(readers[table]).flatMap(TableReader::trainedDictionary);
  }

  @Override
  public long bytes(int table, long first, long last) {
    return readers[table] == null ? 0 : readers[table].bytes(first, last);
  }

  /** Where the table lies, if these are that file's bytes. */
  public Optional<FileRange> rangeIn(Path file, int table) {
    return Optional.ofNullable(readers[table]).map(reader -> reader.rangeIn(file));
  }

  NavigableMap<Long, Long> damagedKeys(
      int table, BiConsumer<Long, Long> sound, boolean needsIndex) {
    return readers[table].damagedKeys(sound, needsIndex);
  }

  boolean hasLastIndex() {
    return tables.isEmpty() || readers[tables.get(tables.size() - 1).id()].hasIndex();
  }

  boolean agreesWith(Landmarks marks) {
    return marks.headers().stream()
        .allMatch(
            it -> readers[it.table().id()] != null && readers[it.table().id()].beginsLike(it));
  }

  /** Gives up the dictionaries, once. Nobody may be reading, now or later. */
  public void close() {
    tables.forEach(table -> readers[table.id()].close());
  }
}
