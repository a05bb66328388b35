package coref.replication.replicas.coordinator;

import static java.util.stream.Collectors.toSet;

import coref.dataflow.Sharding;
import coref.dataflow.codec.Hashes;
import coref.inference.schema.ResolutionState.RefitProgress;
import coref.replication.bookkeeper.naming.LedgerIds;
import coref.replication.replicas.BlobFile;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The segments that the retained snapshots up to one epoch name, by shard. A file from before a
 * split belongs to every shard for whose keys it is named. Immutable.
 */
final class RetainedFiles {
  /** The consecutive shards that a file belongs to. */
  record ShardSpan(int first, int last) {
    /** No span is {@link #packed} as this. */
    static final int NONE = -1;

    static ShardSpan unpack(int packed) {
      return new ShardSpan(packed >>> 16, (packed >>> 16) + (packed & 0xffff));
    }

    int packed() {
      return first << 16 | (last - first);
    }

    ShardSpan union(ShardSpan other) {
      return new ShardSpan(Math.min(first, other.first), Math.max(last, other.last));
    }

    boolean contains(int shard) {
      return first <= shard && shard <= last;
    }

    IntStream shards() {
      return IntStream.rangeClosed(first, last);
    }
  }

  /**
   * The files of one shard, and a hash of them that does not depend on their order. It refers to
   * the caller's own entries, since a large cluster has too many to copy.
   */
  static final class OfShard<T> {
    final List<T> current = new ArrayList<>();
    final List<T> older = new ArrayList<>();
    long digest;

    void add(long id, T file, boolean isCurrent) {
      (isCurrent ? current : older).add(file);
      digest += Hashes.of(id, isCurrent ? 1 : 0);
    }
  }

  private final long epoch;
  private final long unknownThrough;
  private final Set<Long> models;
  private final boolean isRewriting;
  private final List<OfShard<Segment>> records;
  private final List<OfShard<Segment>> derived;
  private final LongSet ofRecord = new LongOpenHashSet();
  private final Long2IntOpenHashMap spanById = new Long2IntOpenHashMap();
  private final Map<Integer, ShardSpan> sharers = new HashMap<>();

  /** The arguments are those of {@link SegmentCatalogue#update}. */
  RetainedFiles(Manifest newest, Stream<Segment> retained, long unknownThrough) {
    Sharding sharding = newest.sharding();
    this.epoch = newest.epoch();
    this.unknownThrough = unknownThrough;
    this.models =
        newest.resolution().modelAddresses().stream().map(Manifest::blobOfModel).collect(toSet());
    RefitProgress refit = newest.resolution().refit();
    this.isRewriting =
        newest.needsUpgrade()
            || newest.erasures().purge() != null
            || (refit != null && refit.needsDiskSpace());
    this.records = Stream.generate(OfShard<Segment>::new).limit(sharding.shards()).toList();
    this.derived = Stream.generate(OfShard<Segment>::new).limit(sharding.shards()).toList();
    spanById.defaultReturnValue(ShardSpan.NONE);
    newest.segments().forEach(stack -> stack.forEach(it -> add(it, sharding, true)));
    retained.forEach(it -> add(it, sharding, false));
  }

  private void add(Segment segment, Sharding sharding, boolean isCurrent) {
    ShardSpan span =
        new ShardSpan(sharding.shardOf(segment.firstKey()), sharding.shardOf(segment.lastKey()));
    int before = spanById.putIfAbsent(segment.blob(), span.packed());
    if (before != ShardSpan.NONE) {
      span = span.union(ShardSpan.unpack(before));
      spanById.put(segment.blob(), span.packed());
    }
    boolean isRecord = segment.family() == TableFamily.RECORD;
    if (isRecord) {
      ofRecord.add(segment.blob());
    }
    for (int shard = span.first; shard <= span.last; shard++) {
      if (before == ShardSpan.NONE || !ShardSpan.unpack(before).contains(shard)) {
        (isRecord ? records : derived).get(shard).add(segment.blob(), segment, isCurrent);
      }
      if (span.first < span.last) {
        sharers.merge(shard, span, ShardSpan::union);
      }
    }
  }

  long epoch() {
    return epoch;
  }

  /** Whether every retained manifest has been read. */
  boolean isComplete() {
    return unknownThrough < 0;
  }

  int shards() {
    return records.size();
  }

  boolean isRewriting() {
    return isRewriting;
  }

  OfShard<Segment> recordOf(int shard) {
    return records.get(shard);
  }

  OfShard<Segment> derivedOf(int shard) {
    return derived.get(shard);
  }

  boolean isDerivedSegment(long id) {
    return spanById.containsKey(id) && !ofRecord.contains(id);
  }

  /** It is absent if no snapshot that has been read names the file as a segment. */
  Optional<ShardSpan> spanOf(long id) {
    int span = spanById.get(id);
    return span == ShardSpan.NONE ? Optional.empty() : Optional.of(ShardSpan.unpack(span));
  }

  /** The shard, and those with which it shares a file. */
  ShardSpan sharersOf(int shard) {
    return sharers.getOrDefault(shard, new ShardSpan(shard, shard));
  }

  boolean namesSegmentBefore(long first) {
    return spanById.keySet().longStream().anyMatch(id -> LedgerIds.epochOf(id) < first);
  }

  /** Whether a registered blob is needed now, and not only by older snapshots. */
  boolean isCurrent(long blob) {
    return models.contains(blob) || !BlobFile.belongsToAnEpoch(blob);
  }

  /** Whether a manifest that could not be read, or a later one, may name the file. */
  boolean mayBeNamedElsewhere(long id) {
    return LedgerIds.epochOf(id) <= unknownThrough || BlobFile.isAfter(id, epoch);
  }
}
