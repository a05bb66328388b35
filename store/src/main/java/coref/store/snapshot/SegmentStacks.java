package coref.store.snapshot;

import coref.model.codec.ByteWriter;
import coref.model.codec.Hashes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;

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

  /** For each shard: family by family, and in each the oldest first. */
  public SegmentStacks(List<List<Segment>> segments) {
    this(segments.stream().mapToLong(SegmentStacks::nameOf).toArray(), null);
    this.segments = List.copyOf(segments);
  }

  SegmentStacks(long[] names, SegmentFetcher source) {
    this.names = names;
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
