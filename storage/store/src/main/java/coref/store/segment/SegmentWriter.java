package coref.store.segment;

import coref.dataflow.Table;
import coref.dataflow.TableSet;
import coref.dataflow.codec.ByteWriter;
import coref.store.segment.SegmentBytes.Salt;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Writes a segment, table by table. The same rows and salt give the same bytes.
 *
 * <pre>
 * segment  = magic version salt? table* landmark? contents contents-length contents-checksum
 * table    = landmark? (block check)* index filter landmark?
 * contents = cleared-tables count header*
 * </pre>
 *
 * docs/storage-format.md has the details.
 */
public final class SegmentWriter {
  /** "corefseg". */
  static final long MAGIC = 0x6765_7366_6572_6F63L;

  static final int VERSION = 8;

  /** The same layout, without a {@link Salt}. */
  static final int UNSALTED_VERSION = 7;

  private final ChecksummedOutput out;
  private final boolean compressText;
  private final List<TableHeader> headers = new ArrayList<>();
  private final Map<Integer, byte[]> borrowed = new HashMap<>();
  private TableSet cleared = TableSet.NONE;
  private boolean hasLandmarks;

  /** Without a salt. Text is not worth compressing in a segment that lives for one epoch only. */
  public SegmentWriter(OutputStream stream, boolean compressText) throws IOException {
    this(stream, compressText, Salt.NONE);
  }

  public SegmentWriter(OutputStream stream, boolean compressText, int salt) throws IOException {
    this.out = new ChecksummedOutput(stream, salt);
    this.compressText = compressText;
    out.next().fixed64(MAGIC).fixed32(versionFor(salt));
    if (salt != Salt.NONE) {
      out.next().fixed32(salt);
    }
  }

  static int versionFor(int salt) {
    return salt == Salt.NONE ? UNSALTED_VERSION : VERSION;
  }

  /**
   * Adds {@link Landmarks} from here on. They are worth their room if no rebuild can mend a loss.
   */
  public void addLandmarks() {
    hasLandmarks = true;
  }

  /** Has text compressed as the layer's is, unless a later call finds another dictionary for it. */
  public void reuseDictionaries(Layer lender) {
    for (Table table : lender.tables()) {
      lender.trainedDictionary(table.id()).ifPresent(found -> borrowed.put(table.id(), found));
    }
  }

  /** Writes all of a table's rows and tombstones. */
  public void write(Table table, RowCursor rows) throws IOException {
    boolean compressed = compressText && table.kind().isText();
    Optional<byte[]> dictionary = Optional.ofNullable(borrowed.get(table.id()));
    try (TableWriter writer =
        new TableWriter(
            out, table, compressed, dictionary, opening -> mark(Optional.of(opening)))) {
      while (rows.next()) {
        writer.add(rows.key(), rows.row(), rows.isPatch());
      }
      if (!writer.isEmpty()) {
        TableHeader header = writer.finish();
        headers.add(header);
        mark(Optional.of(header.withDictionary(new byte[0])));
      }
    }
  }

  private void mark(Optional<TableHeader> header) throws IOException {
    if (hasLandmarks) {
      Landmarks.write(out, cleared, headers, header);
    }
  }

  /** Hides the older layers' rows of these tables. Call it first. */
  public void clear(TableSet tables) {
    cleared = cleared.union(tables);
  }

  /** Whether the segment changes nothing so far. */
  public boolean isEmpty() {
    return headers.isEmpty() && cleared.isEmpty();
  }

  /** Ends the segment, and returns the checksum of all its bytes. The stream stays open. */
  public int finish() throws IOException {
    mark(Optional.empty());
    byte[] bytes = contents(cleared, headers);
    out.write(bytes);
    int checksum = SegmentReader.checksum(bytes, versionFor(out.salt()), out.salt());
    out.next().fixed32(bytes.length).fixed32(checksum);
    return out.finish();
  }

  static byte[] contents(TableSet cleared, List<TableHeader> headers) {
    ByteWriter contents = cleared.writeTo(new ByteWriter()).varint(headers.size());
    headers.forEach(header -> header.writeTo(contents));
    return contents.toBytes();
  }
}
