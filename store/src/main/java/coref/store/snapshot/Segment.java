package coref.store.snapshot;

import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Names one immutable file of a shard's rows in one family of tables, and the keys for which it
 * counts. Compaction replaces a large file piece by piece, so the file may hold more.
 */
public record Segment(
    TableFamily family, long blob, long bytes, int checksum, long firstKey, long lastKey)
    implements Serializable {

  /** What is left, in up to two pieces, when the keys from first to last no longer count. */
  public List<Segment> without(long first, long last) {
    List<Segment> left = new ArrayList<>();
    if (firstKey < first) {
      left.add(new Segment(family, blob, bytes, checksum, firstKey, Math.min(lastKey, first - 1)));
    }
    if (lastKey > last) {
      left.add(new Segment(family, blob, bytes, checksum, Math.max(firstKey, last + 1), lastKey));
    }
    return left;
  }

  /** The segments that an export reads. They outlast the others in an old snapshot. */
  public static List<Segment> recordOf(List<Segment> stack) {
    return stack.stream().filter(one -> one.family == TableFamily.RECORD).toList();
  }

  /** The size of the files, each counted once. */
  public static long bytesOf(List<Segment> segments) {
    return segments.stream()
        .collect(Collectors.toMap(Segment::blob, Segment::bytes, Math::max))
        .values()
        .stream()
        .mapToLong(Long::longValue)
        .sum();
  }

  public static void write(List<Segment> stack, ByteWriter out) {
    out.varint(stack.size());
    long previous = 0;
    for (Segment segment : stack) {
      out.varint(segment.family.code());
      out.signed(segment.blob - previous).varint(segment.bytes).fixed32(segment.checksum);
      // The bounds are round binary numbers, and so are short when written backwards.
      out.varint(Long.reverse(segment.firstKey)).varint(Long.reverse(segment.lastKey + 1));
      previous = segment.blob;
    }
  }

  public static List<Segment> read(ByteReader in) {
    List<Segment> stack = new ArrayList<>();
    long blob = 0;
    for (int left = in.count(); left > 0; left--) {
      TableFamily family = TableFamily.withCode(in.count());
      blob += in.signed();
      stack.add(
          new Segment(
              family,
              blob,
              in.varint(),
              in.fixed32(),
              Long.reverse(in.varint()),
              Long.reverse(in.varint()) - 1));
    }
    return List.copyOf(stack);
  }
}
