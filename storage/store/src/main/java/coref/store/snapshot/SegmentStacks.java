package coref.store.snapshot;

import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.Hashes;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Each shard's stack of segments in one snapshot.
 *
 * <p>The segments of a large cluster take megabytes, and every node would read them for every
 * epoch. A gateway needs only their {@link #digest}, and a shard server is told its own stacks. So
 * the segments may be left where they are stored until somebody asks for them. Thread-safe.
 */
public final class SegmentStacks {
  /** The name and the hash of a stack without segments. */
  public static final long EMPTY = 0;

  /** Fetches the segments. */
  public interface SegmentFetcher {
    SegmentStacks fetch() throws IOException;

    /** One shard's. It fails unless the stored stacks have this digest. */
    default List<Segment> fetch(int shard, long digest) throws IOException {
      SegmentStacks all = fetch();
      requireDigest(digest, all.digest());
      return all.stack(shard);
    }
  }

  /** What an outline says of the stacks. The sizes are by the code of the family. */
  record Outline(int shards, long digest, BitSet empty, long[] familyBytes) {}

  private final int shards;
  private final BitSet empty;
  private final SegmentFetcher source;

  // Each of these is null until it is asked for, unless it was given.
  private volatile List<List<Segment>> segments;
  private volatile Long digest;
  private volatile long[] familyBytes;
  private volatile long[] hashes;

  /** For each shard: family by family, and in each the oldest first. */
  public SegmentStacks(List<List<Segment>> segments) {
    this.shards = segments.size();
    this.empty = new BitSet();
    this.source = null;
    this.segments = List.copyOf(segments);
    for (int shard = 0; shard < shards; shard++) {
      empty.set(shard, segments.get(shard).isEmpty());
    }
  }

  SegmentStacks(Outline outline, SegmentFetcher source) {
    this.shards = outline.shards;
    this.empty = outline.empty;
    this.source = source;
    this.digest = outline.digest;
    this.familyBytes = outline.familyBytes;
  }

  /** A hash of the segments, their checksums included. */
  public static long hashOf(List<Segment> stack) {
    ByteWriter bytes = new ByteWriter();
    Segment.write(stack, bytes);
    return stack.isEmpty() ? EMPTY : Hashes.of(bytes.toBytes());
  }

  public static void requireDigest(long expected, long found) throws IOException {
    if (expected != found) {
      throw new IOException("the stored segments are not those that the manifest names");
    }
  }

  public int shards() {
    return shards;
  }

  /**
   * What a shard's stack is asked for by. Two stacks with one name are the same. The name changes
   * with any stack of the snapshot, so that a gateway need not be told one for each shard.
   */
  public long name(int shard) {
    return empty.get(shard) ? EMPTY : Hashes.of(digest(), shard);
  }

  /** The {@link #hashOf} a shard's stack. It needs the segments of all shards. */
  public long hash(int shard) {
    return hashes()[shard];
  }

  private long[] hashes() {
    if (hashes == null) {
      hashes = segments().stream().mapToLong(SegmentStacks::hashOf).toArray();
    }
    return hashes;
  }

  /** What one copy of the family's files takes. It is 0 in an outline from before version 5. */
  public long bytes(TableFamily family) {
    if (familyBytes == null) {
      long[] sums = new long[TableFamily.values().length];
      LongSet counted = new LongOpenHashSet(segments.stream().mapToInt(List::size).sum());
      for (List<Segment> stack : segments) {
        for (Segment segment : stack) {
          sums[segment.family().code()] += counted.add(segment.blob()) ? segment.bytes() : 0;
        }
      }
      familyBytes = sums;
    }
    return family.code() < familyBytes.length ? familyBytes[family.code()] : 0;
  }

  /** A hash of all the stacks. */
  public long digest() {
    if (digest == null) {
      digest = digestOf(hashes());
    }
    return digest;
  }

  static long digestOf(long[] hashes) {
    return Arrays.stream(hashes).reduce(hashes.length, Hashes::of);
  }

  /** One shard's stack. It may wait for the storage, and keeps nothing of the other shards. */
  public List<Segment> stack(int shard) throws IOException {
    if (segments != null) {
      return segments.get(shard);
    }
    return empty.get(shard) ? List.of() : source.fetch(shard, digest);
  }

  /** A view that fetches each {@link #stack} when it is read, and so fits a server's heap. */
  public List<List<Segment>> oneAtATime() {
    return new AbstractList<>() {
      @Override
      public List<Segment> get(int shard) {
        try {
          return stack(shard);
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }

      @Override
      public int size() {
        return shards;
      }
    };
  }

  /** The first call may wait for the storage, and fails if the snapshot is no longer retained. */
  public List<List<Segment>> segments() {
    return segments == null ? fetch() : segments;
  }

  private synchronized List<List<Segment>> fetch() {
    try {
      if (segments == null) {
        SegmentStacks fetched = source.fetch();
        requireDigest(digest, fetched.digest());
        hashes = fetched.hashes();
        segments = fetched.segments();
      }
      return segments;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof SegmentStacks stacks && digest() == stacks.digest();
  }

  @Override
  public int hashCode() {
    return Long.hashCode(digest());
  }
}
