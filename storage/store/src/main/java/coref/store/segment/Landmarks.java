package coref.store.segment;

import coref.dataflow.TableSet;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.store.segment.SegmentBytes.Salt;
import coref.store.segment.SegmentBytes.Window;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiConsumer;

/**
 * A second copy of a segment's list of tables, spread over the file, so that a salvage can read
 * whatever lies before a lost end. Other readers never look at it.
 *
 * <pre>
 * landmark = magic length checksum cleared-tables finished-tables header?
 * </pre>
 *
 * One <em>opens</em> each table: its header has the dictionary, and no blocks yet. One
 * <em>closes</em> it, with all but the dictionary. One without a header follows the last table.
 *
 * @param headers a table that was opened and not closed has no index, and reaches to the next
 *     landmark
 * @param unknown the tables that the segment may have had besides
 * @param fileLength that of the file as it was written, if no landmark is lost that tells of it
 */
record Landmarks(
    TableSet cleared, List<TableHeader> headers, TableSet unknown, OptionalLong fileLength) {
  /** "landmar", and a byte that no UTF-8 has. So no id or note in a row can pass for one. */
  private static final long MAGIC = 0xFF72_616D_646E_616CL;

  private static final int FRAME_BYTES = 16;
  private static final int MAX_BYTES = 1 << 20;
  private static final int SCAN_BYTES = 64 << 10;

  Landmarks(TableSet cleared, List<TableHeader> headers, TableSet unknown) {
    this(cleared, headers, unknown, OptionalLong.empty());
  }

  static void write(
      ChecksummedOutput out,
      TableSet cleared,
      List<TableHeader> finished,
      Optional<TableHeader> header)
      throws IOException {
    ByteWriter body = tablesOf(finished).writeTo(cleared.writeTo(new ByteWriter()));
    header.ifPresent(it -> it.writeTo(body));
    byte[] bytes = body.toBytes();
    int checksum = checksum(bytes, out.position(), out.salt());
    out.next().fixed64(MAGIC).fixed32(bytes.length).fixed32(checksum);
    out.write(bytes);
  }

  /** Reads the whole file, and gives the start and the end of each landmark to {@code sound}. */
  static Landmarks find(SegmentBytes file, BiConsumer<Long, Long> sound) {
    Map<Integer, TableHeader> headers = new LinkedHashMap<>();
    TableSet cleared = TableSet.NONE;
    TableSet possible = TableSet.ALL;
    TableSet closed = TableSet.NONE;
    OptionalLong fileLength = OptionalLong.empty();
    for (long at = next(file, 0); at < file.length(); at = next(file, at + 1)) {
      ByteReader in = bodyAt(file, at);
      if (in == null) {
        continue;
      }
      cleared = TableSet.read(in);
      TableSet finished = TableSet.read(in);
      TableHeader header = in.hasMore() ? TableHeader.readFrom(in, SegmentWriter.VERSION) : null;
      long end = at + FRAME_BYTES + in.position();
      sound.accept(at, end);
      if (header == null) {
        possible = finished;
        if (closed.equals(finished)) {
          byte[] contents = SegmentWriter.contents(cleared, List.copyOf(headers.values()));
          fileLength = OptionalLong.of(end + contents.length + SegmentReader.FOOTER_BYTES);
        }
        break;
      }
      TableHeader opened = headers.get(header.table().id());
      if (header.blocks() == 0) {
        headers.put(header.table().id(), header.withoutIndex(end, next(file, end)));
      } else if (opened != null) {
        headers.put(header.table().id(), header.withDictionary(opened.dictionary()));
        closed = opened.beginsLike(header) ? closed.with(header.table().id()) : closed;
      } else if (!header.table().kind().isText()) {
        headers.put(header.table().id(), header);
        closed = closed.with(header.table().id());
      }
    }
    List<TableHeader> found = List.copyOf(headers.values());
    return new Landmarks(cleared, found, possible.minus(tablesOf(found)), fileLength);
  }

  /** Where the next magic number begins, or else the end of the file. */
  private static long next(SegmentBytes file, long from) {
    Window window = Window.NONE;
    long lastEight = 0;
    for (long at = from; at < file.length(); at++) {
      if (!window.holds(at, at + 1)) {
        window = file.window(at, (int) Math.min(SCAN_BYTES, file.length() - at), window);
      }
      lastEight = lastEight >>> Byte.SIZE | (long) window.bytes()[(int) (at - window.from())] << 56;
      if (lastEight == MAGIC) {
        return at + 1 - Long.BYTES;
      }
    }
    return file.length();
  }

  /** Null if it is damaged. */
  private static ByteReader bodyAt(SegmentBytes file, long at) {
    try {
      ByteReader frame = new ByteReader(file.copy(at, FRAME_BYTES)).seek(Long.BYTES);
      byte[] body = file.copy(at + FRAME_BYTES, Math.min(frame.fixed32(), MAX_BYTES));
      return body.length > 0 && checksum(body, at, file.salt()) == frame.fixed32()
          ? new ByteReader(body)
          : null;
    } catch (CorruptSegmentException cutShort) {
      return null;
    }
  }

  private static int checksum(byte[] body, long offset, int salt) {
    return RowBlock.crc(body, 0, body.length) ^ (int) offset ^ Salt.mask(salt, offset);
  }

  static TableSet tablesOf(List<TableHeader> headers) {
    return TableSet.ofIds(headers.stream().mapToInt(it -> it.table().id()));
  }
}
