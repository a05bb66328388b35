package coref.store.segment;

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
 * @param unknown one bit for each table that the segment may have had besides
 * @param fileLength that of the file as it was written, if no landmark is lost that tells of it
 */
record Landmarks(long cleared, List<TableHeader> headers, long unknown, OptionalLong fileLength) {
  /** "landmar", and a byte that no UTF-8 has. So no id or note in a row can pass for one. */
  private static final long MAGIC = 0xFF72_616D_646E_616CL;

  private static final int FRAME_BYTES = 16;
  private static final int MAX_BYTES = 1 << 20;
  private static final int SCAN_BYTES = 64 << 10;

  Landmarks(long cleared, List<TableHeader> headers, long unknown) {
    this(cleared, headers, unknown, OptionalLong.empty());
  }

  static void write(
      ChecksummedOutput out, long cleared, List<TableHeader> finished, Optional<TableHeader> header)
      throws IOException {
    ByteWriter body = new ByteWriter().fixed64(cleared).fixed64(bitsOf(finished));
    header.ifPresent(it -> it.writeTo(body));
    byte[] bytes = body.toBytes();
    int checksum = checksum(bytes, out.position(), out.salt());
    out.next().fixed64(MAGIC).fixed32(bytes.length).fixed32(checksum);
    out.write(bytes);
  }

  /** Reads the whole file, and gives the start and the end of each landmark to {@code sound}. */
  static Landmarks find(SegmentBytes file, BiConsumer<Long, Long> sound) {
    Map<Integer, TableHeader> headers = new LinkedHashMap<>();
    long cleared = 0;
    long possible = -1;
    long closed = 0;
    OptionalLong fileLength = OptionalLong.empty();
    for (long at = next(file, 0); at < file.length(); at = next(file, at + 1)) {
      ByteReader in = bodyAt(file, at);
      if (in == null) {
        continue;
      }
      cleared = in.fixed64();
      long finished = in.fixed64();
      TableHeader header = in.hasMore() ? TableHeader.readFrom(in, SegmentWriter.VERSION) : null;
      long end = at + FRAME_BYTES + in.position();
      sound.accept(at, end);
      if (header == null) {
        possible = finished;
        if (closed == finished) {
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
        closed |= opened.beginsLike(header) ? 1L << header.table().id() : 0;
      } else if (!header.table().kind().isText()) {
        headers.put(header.table().id(), header);
        closed |= 1L << header.table().id();
      }
    }
    List<TableHeader> found = List.copyOf(headers.values());
    return new Landmarks(cleared, found, possible & ~bitsOf(found), fileLength);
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

  static long bitsOf(List<TableHeader> headers) {
    return headers.stream().mapToLong(it -> 1L << it.table().id()).reduce(0, (a, b) -> a | b);
  }
}
