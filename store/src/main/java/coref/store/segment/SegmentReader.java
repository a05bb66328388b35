package coref.store.segment;

import coref.inference.stage.Table;
import coref.model.ByteReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Reads what {@link SegmentWriter} wrote. Thread-safe. Any method may throw {@link
 * CorruptSegmentException}; none gives a wrong answer.
 */
public final class SegmentReader implements Layer {
  private static final int FOOTER_BYTES = 8;
  private static final int HEADER_BYTES = 12;

  private final Bytes bytes;
  private final long cleared;
  private final List<Table> tables;
  private final TableReader[] readers = new TableReader[Table.MAX_TABLES];

  private SegmentReader(Bytes bytes) {
    this.bytes = bytes;
    ByteReader contents = new ByteReader(contents(bytes));
    cleared = contents.fixed64();
    List<Table> found = new ArrayList<>();
    for (int left = contents.count(); left > 0; left--) {
      TableHeader header = TableHeader.readFrom(contents);
      found.add(header.table());
      readers[header.table().id()] = new TableReader(bytes, header);
    }
    tables = List.copyOf(found);
  }

  public static SegmentReader of(byte[] segment) {
    return new SegmentReader(Bytes.wrap(segment));
  }

  static SegmentReader map(Path file, Consumer<ByteBuffer> advice) throws IOException {
    return new SegmentReader(Bytes.map(file, advice));
  }

  private static byte[] contents(Bytes bytes) {
    if (bytes.length() < HEADER_BYTES + FOOTER_BYTES || bytes.fixed64(0) != SegmentWriter.MAGIC) {
      throw new CorruptSegmentException("it does not begin like a segment");
    }
    int version = bytes.fixed32(Long.BYTES);
    if (version != SegmentWriter.VERSION) {
      throw new CorruptSegmentException(
          "its version is " + version + "; this build reads " + SegmentWriter.VERSION);
    }
    long footer = bytes.length() - FOOTER_BYTES;
    int length = bytes.fixed32(footer);
    byte[] contents = bytes.copy(footer - length, length);
    if (length == 0 || Block.crc(contents) != bytes.fixed32(footer + Integer.BYTES)) {
      throw new CorruptSegmentException("its list of tables fails its check");
    }
    return contents;
  }

  @Override
  public List<Table> tables() {
    return tables;
  }

  @Override
  public long cleared() {
    return cleared;
  }

  @Override
  public byte[] get(int table, long key) {
    return readers[table] == null ? null : readers[table].get(key);
  }

  @Override
  public RowCursor cursor(int table, long first, long last) {
    return readers[table] == null
        ? new MergedCursor(List.of())
        : readers[table].cursor(first, last);
  }

  @Override
  public long bytes(int table, long first, long last) {
    return readers[table] == null ? 0 : readers[table].bytes(first, last);
  }

  /** Frees a mapped file. A read during or after this would crash the JVM. */
  void unmap() {
    tables.forEach(table -> readers[table.id()].close());
    bytes.unmap();
  }
}
