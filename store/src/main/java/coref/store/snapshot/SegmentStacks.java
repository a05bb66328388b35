package coref.store.snapshot;

import static java.util.stream.Collectors.groupingBy;

import coref.model.codec.ByteWriter;
import coref.model.codec.Hashes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * Each shard's stack of segments in one snapshot, and a short name for each stack.
 *
 * <p>The segments of a large cluster take megabytes, and every node would read them for every
 * epoch. A gateway needs only the names, and a shard server is told its own stacks. So the segments
 * may be left where they are stored until somebody asks for them. Thread-safe.
 */
public final class SegmentStacks {
  /** The name of a stack without segments. */
  public static final long EMPTY = 0;

  /** Fetches the segments. */
  public interface SegmentFetcher {
    SegmentStacks fetch() throws IOException;
  }

  private final long[] names;
  private final SegmentFetcher source;
  private volatile List<List<Segment>> segments;

  /** By the code of the family. Null until it is asked for, unless an outline has told it. */
  private volatile long[] familyBytes;

  /** For each shard: family by family, and in each the oldest first. */
  public SegmentStacks(List<List<Segment>> segments) {
    this(segments.stream().mapToLong(SegmentStacks::nameOf).toArray(), null, null);
    this.segments = List.copyOf(segments);
  }

  SegmentStacks(long[] names, long[] familyBytes, SegmentFetcher source) {
    this.names = names;
    this.familyBytes = familyBytes;
    this.source = source;
  }

  /** A hash of the segments, their checksums included. */
  public static long nameOf(List<Segment> stack) {
    ByteWriter bytes = new ByteWriter();
    Segment.write(stack, bytes);
    return stack.isEmpty() ? EMPTY : Hashes.of(bytes.toBytes());
  }

  public int shards() {
    return names.length;
  }

  public long name(int shard) {
    return names[shard];
  }

  /** What one copy of the family's files takes. It is 0 in an outline from before version 5. */
  public long bytes(TableFamily family) {
    if (familyBytes == null) {
      Map<TableFamily, List<Segment>> all =
          segments.stream().flatMap(List::stream).collect(groupingBy(Segment::family));
      familyBytes =
          Arrays.stream(TableFamily.values())
              .mapToLong(it -> Segment.bytesOf(all.getOrDefault(it, List.of())))
              .toArray();
    }
    return family.code() < familyBytes.length ? familyBytes[family.code()] : 0;
  }

  /** A hash of all the names. */
  public long digest() {
    return Arrays.stream(names).reduce(names.length, Hashes::of);
  }

  /** The first call may wait for the storage, and fails if the snapshot is no longer retained. */
  List<List<Segment>> segments() {
    return segments == null ? fetch() : segments;
  }

  private synchronized List<List<Segment>> fetch() {
    try {
      if (segments == null) {
        SegmentStacks fetched = source.fetch();
        if (!equals(fetched)) {
          throw new IOException("the stored segments are not those that the manifest names");
        }
        segments = fetched.segments();
      }
      return segments;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof SegmentStacks stacks && Arrays.equals(names, stacks.names);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(names);
  }
}
