package coref.store.snapshot;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.store.segment.SegmentBytes.Salt;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Names one immutable file of a shard's rows in one family of tables, and the keys for which it
 * counts. Compaction replaces a large file piece by piece, so the file may hold more.
 *
 * @param salt its {@link Salt}
 * @param replicas the addresses of the nodes that took a copy in place of one of its shard's
 *     owners, or the only copy that a rebuild wrote. Nearly always empty
 */
public record Segment(
    TableFamily family,
    long blob,
    long bytes,
    int checksum,
    int salt,
    long firstKey,
    long lastKey,
    List<String> replicas)
    implements Serializable {

  /** An entry's first number has the family's code in these bits, and above them the flags. */
  private static final int FAMILY_BITS = 15;

  private static final int HAS_SALT = 16;
  private static final int HAS_OTHER_REPLICAS = 32;

  /** An entry as the manifests before version 5 had it. */
  public Segment(
      TableFamily family, long blob, long bytes, int checksum, long firstKey, long lastKey) {
    this(family, blob, bytes, checksum, Salt.NONE, firstKey, lastKey, List.of());
  }

  /** What is left, in up to two pieces, when the keys from first to last no longer count. */
  public List<Segment> without(long first, long last) {
    List<Segment> left = new ArrayList<>();
    if (firstKey < first) {
      left.add(forKeys(firstKey, Math.min(lastKey, first - 1)));
    }
    if (lastKey > last) {
      left.add(forKeys(Math.max(firstKey, last + 1), lastKey));
    }
    return left;
  }

  /** The same file, counting for these keys. */
  public Segment forKeys(long first, long last) {
    return new Segment(family, blob, bytes, checksum, salt, first, last, replicas);
  }

  /** What counts of a stack for the keys from first to last. */
  static List<Segment> clip(List<Segment> stack, long first, long last) {
    return stack.stream()
        .filter(one -> one.firstKey <= last && first <= one.lastKey)
        .map(one -> one.forKeys(Math.max(one.firstKey, first), Math.min(one.lastKey, last)))
        .toList();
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

  /**
   * An entry without a salt or replicas has the bytes that it had in version 4 of the manifest, so
   * the stacks in an older outline keep their {@linkplain SegmentStacks#hashOf hashes}.
   */
  public static void write(List<Segment> stack, ByteWriter out) {
    out.varint(stack.size());
    long previous = 0;
    List<String> replicas = List.of();
    for (Segment segment : stack) {
      boolean hasSalt = segment.salt != Salt.NONE;
      boolean hasOtherReplicas = !segment.replicas.equals(replicas);
      out.varint(
          segment.family.code()
              | (hasSalt ? HAS_SALT : 0)
              | (hasOtherReplicas ? HAS_OTHER_REPLICAS : 0));
      if (hasOtherReplicas) {
        replicas = segment.replicas;
        out.varint(replicas.size());
        replicas.forEach(out::string);
      }
      out.signed(segment.blob - previous).varint(segment.bytes).fixed32(segment.checksum);
      if (hasSalt) {
        out.fixed32(segment.salt);
      }
      // The bounds are round binary numbers, and so are short when written backwards.
      out.varint(Long.reverse(segment.firstKey)).varint(Long.reverse(segment.lastKey + 1));
      previous = segment.blob;
    }
  }

  public static List<Segment> read(ByteReader in) {
    List<Segment> stack = new ArrayList<>();
    long blob = 0;
    List<String> replicas = List.of();
    for (int left = in.count(); left > 0; left--) {
      int kind = in.count();
      if ((kind & HAS_OTHER_REPLICAS) != 0) {
        replicas = Stream.generate(in::string).limit(in.count()).toList();
      }
      blob += in.signed();
      stack.add(
          new Segment(
              TableFamily.withCode(kind & FAMILY_BITS),
              blob,
              in.varint(),
              in.fixed32(),
              (kind & HAS_SALT) != 0 ? in.fixed32() : Salt.NONE,
              Long.reverse(in.varint()),
              Long.reverse(in.varint()) - 1,
              replicas));
    }
    return List.copyOf(stack);
  }
}
