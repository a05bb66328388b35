package coref.cluster.replicas.coordinator;

import static java.util.stream.Collectors.toSet;

import coref.cluster.bookkeeper.naming.LedgerIds;
import coref.cluster.replicas.BlobFile;
import coref.inference.dataflow.Sharding;
import coref.model.codec.Hashes;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The segments that the retained snapshots up to one epoch name, by shard. Immutable. */
final class RetainedFiles {
  /** The files of one shard, and a hash of them that does not depend on their order. */
  static final class OfShard {
    final List<BlobFile> current = new ArrayList<>();
    final List<BlobFile> older = new ArrayList<>();
    long digest;

    void add(BlobFile file, boolean isCurrent) {
      (isCurrent ? current : older).add(file);
      digest += Hashes.of(file.id(), isCurrent ? 1 : 0);
    }
  }

  private final long epoch;
  private final long unknownThrough;
  private final Set<Long> models;
  private final List<OfShard> shards;
  private final Long2IntOpenHashMap shardById = new Long2IntOpenHashMap();

  /** The arguments are those of {@link SegmentCatalogue#update}. */
  RetainedFiles(Manifest newest, Stream<Segment> retained, long unknownThrough) {
    Sharding sharding = newest.sharding();
    this.epoch = newest.epoch();
    this.unknownThrough = unknownThrough;
    this.models =
        newest.resolution().modelAddresses().stream().map(Manifest::blobOfModel).collect(toSet());
    this.shards = Stream.generate(OfShard::new).limit(sharding.shards()).toList();
    shardById.defaultReturnValue(-1);
    newest.segments().forEach(stack -> stack.forEach(it -> add(it, sharding, true)));
    retained.forEach(it -> add(it, sharding, false));
  }

  private void add(Segment segment, Sharding sharding, boolean isCurrent) {
    int shard = sharding.shardOf(segment.firstKey());
    if (shardById.putIfAbsent(segment.blob(), shard) < 0) {
      shards.get(shard).add(BlobFile.of(segment), isCurrent);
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
    return shards.size();
  }

  OfShard of(int shard) {
    return shards.get(shard);
  }

  /** It is -1 if no snapshot that has been read names the file as a segment. */
  int shardOf(long id) {
    return shardById.get(id);
  }

  boolean namesSegmentBefore(long first) {
    return shardById.keySet().longStream().anyMatch(id -> LedgerIds.epochOf(id) < first);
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
