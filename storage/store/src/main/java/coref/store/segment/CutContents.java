package coref.store.segment;

import coref.dataflow.TableSet;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * What is left of the list of tables in a segment of version 0.1, which has no {@link Landmarks},
 * once its end is lost. The list's checksum is lost too, and a dictionary has none. So a header
 * counts only if what follows it is sound: the next header, or the list's length.
 */
final class CutContents {
  /** The list is shorter, and so is what a cut can leave of one header. */
  private static final int MAX_BYTES = 1 << 20;

  private final SegmentBytes file;
  private final int version;

  /** The end of the file, and then zeros, which is also how a salvage is given lost bytes. */
  private final byte[] tail;

  private CutContents(SegmentBytes file, int version, long from, int length) {
    this.file = file;
    this.version = version;
    this.tail = Arrays.copyOf(file.copy(from, length), length + MAX_BYTES);
  }

  static Optional<Landmarks> find(SegmentBytes file) {
    int length = (int) Math.min(MAX_BYTES, file.length());
    CutContents contents;
    try {
      contents = new CutContents(file, SegmentReader.version(file), file.length() - length, length);
    } catch (CorruptSegmentException startIsLostToo) {
      return Optional.empty();
    }
    for (int at = length - 1; at >= 0; at--) {
      List<TableHeader> headers = new ArrayList<>();
      if (contents.mayBeginAt(at)) {
        Optional<Landmarks> found = contents.readFrom(at, headers);
        if (!headers.isEmpty()) {
          return found;
        }
      }
    }
    return Optional.empty();
  }

  /** Spares parsing at each byte: a count of tables, and then the first letter of a name. */
  private boolean mayBeginAt(int at) {
    return tail[at + Long.BYTES] > 0 && tail[at + Long.BYTES + 3] >= 'a';
  }

  /** Adds each header that follows the one before and fits its index. */
  private Optional<Landmarks> readFrom(int at, List<TableHeader> headers) {
    ByteReader in = new ByteReader(tail).seek(at);
    // Files without a salt are older than the tables beyond the first word.
    TableSet cleared = TableSet.ofWord(in.fixed64());
    int count = in.count();
    for (long start = SegmentReader.HEADER_BYTES; headers.size() < count; ) {
      Optional<TableHeader> header = headerOf(start, in);
      if (header.isEmpty()) {
        return allButLast(cleared, headers);
      }
      headers.add(header.get());
      start = header.get().index() + header.get().indexBytes();
    }
    byte[] list = Arrays.copyOfRange(tail, at, in.position());
    if (in.fixed32() != list.length) {
      return allButLast(cleared, headers);
    }
    byte[] checksum =
        new ByteWriter().fixed32(SegmentReader.checksum(list, version, file.salt())).toBytes();
    int differs = Arrays.mismatch(checksum, 0, 4, tail, in.position(), in.position() + 4);
    // Otherwise it is damaged, and nobody knows where.
    boolean isCut =
        differs < 0 || IntStream.range(differs, 4).allMatch(i -> tail[in.position() + i] == 0);
    return isCut ? Optional.of(new Landmarks(cleared, headers, TableSet.NONE)) : Optional.empty();
  }

  private static Optional<Landmarks> allButLast(TableSet cleared, List<TableHeader> headers) {
    List<TableHeader> sound = headers.subList(0, Math.max(0, headers.size() - 1));
    return sound.isEmpty()
        ? Optional.empty()
        : Optional.of(new Landmarks(cleared, sound, TableSet.ALL.minus(Landmarks.tablesOf(sound))));
  }

  private Optional<TableHeader> headerOf(long start, ByteReader in) {
    try {
      return Optional.of(TableHeader.readFrom(in, version))
          .filter(header -> header.start() == start)
          .filter(
              header -> {
                byte[] index = file.copy(header.index(), header.indexBytes());
                return RowBlock.crc(index, 0, index.length) == header.indexChecksum();
              });
    } catch (IndexOutOfBoundsException | IllegalArgumentException | CorruptSegmentException e) {
      return Optional.empty();
    }
  }
}
