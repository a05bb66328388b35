package coref.replication.replicas.coordinator;

import static coref.config.NodeConfig.REPLICATION_FACTOR;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Lists;
import coref.config.NodeAddress;
import coref.dataflow.codec.Hashes;
import coref.replication.replicas.BlobFile;
import coref.replication.replicas.ReplicaOrders;
import coref.replication.replicas.ReplicaPlan;
import coref.replication.replicas.coordinator.RetainedFiles.OfShard;
import coref.replication.replicas.coordinator.RetainedFiles.ShardSpan;
import coref.store.snapshot.Segment;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Which files belong on which nodes, in one round of the {@link ReplicaCoordinator}. */
final class FileAssignment {
  private static final OfShard<BlobFile> NO_FILES = new OfShard<>();

  private static final OfShard<Segment> NO_SEGMENTS = new OfShard<>();

  /** Files that belong to the same shards, and have as many copies. */
  private record Group(ShardSpan span, int copies) {}

  private final ReplicaPlan plan;
  private final RetainedFiles segments;
  private final ReplicaMetadata.Registered registered;
  private final long purged;
  private final Map<Integer, OfShard<BlobFile>> blobsByHome = new HashMap<>();
  private final Map<NodeAddress, List<Integer>> shardsByOwner = new HashMap<>();

  /** For each shard, the nodes other than its owners that hold any of its files. */
  private final Map<Integer, List<NodeAddress>> otherHolders = new HashMap<>();

  FileAssignment(
      ReplicaPlan plan,
      RetainedFiles segments,
      ReplicaMetadata.Registered registered,
      long purged) {
    this.plan = plan;
    this.segments = segments;
    this.registered = registered;
    this.purged = purged;
    for (BlobFile blob : registered.complete().values()) {
      blobsByHome
          .computeIfAbsent(plan.homeOf(blob.id()), any -> new OfShard<>())
          .add(blob.id(), blob, segments.isCurrent(blob.id()));
    }
    for (int shard = 0; shard < plan.shards(); shard++) {
      for (NodeAddress owner : plan.owners().get(shard)) {
        shardsByOwner.computeIfAbsent(owner, any -> new ArrayList<>()).add(shard);
      }
    }
  }

  ReplicaPlan plan() {
    return plan;
  }

  /**
   * Judges files that a node has reported, and notes it as a source of those that are needed. What
   * it calls garbage may yet be a blob that was registered a moment ago.
   */
  ReplicaOrders.Verdicts judge(NodeAddress node, List<Long> strays) {
    List<Long> garbage = new LongArrayList();
    List<Long> spared = new LongArrayList();
    Map<Group, List<Long>> groups =
        new TreeMap<>(
            Comparator.comparingInt((Group it) -> it.span.first())
                .thenComparingInt(it -> it.span.last())
                .thenComparingInt(Group::copies));
    for (long id : strays) {
      Optional<ShardSpan> span = spanOf(id);
      if (span.isEmpty()) {
        (registered.contains(id) || segments.mayBeNamedElsewhere(id) ? spared : garbage).add(id);
      } else {
        groups
            .computeIfAbsent(new Group(span.get(), copiesOf(id)), any -> new LongArrayList())
            .add(id);
      }
    }
    List<ReplicaOrders.Surplus> surplus = new ArrayList<>();
    groups.forEach(
        (group, ids) -> {
          // A span narrows with no change of the plan. If all its owners vouch, so have those that
          // keep the file to the end.
          List<NodeAddress> owners = keepersOf(group.span, group.copies);
          if (!owners.contains(node)) {
            surplus.add(new ReplicaOrders.Surplus(owners, group.copies, ids));
            group
                .span
                .shards()
                .forEach(
                    it -> otherHolders.computeIfAbsent(it, any -> new ArrayList<>()).add(node));
          }
        });
    return new ReplicaOrders.Verdicts(garbage, surplus, spared);
  }

  /** The shards that need any of these files. */
  Set<Integer> shardsOf(List<Long> ids) {
    return ids.stream()
        .flatMap(id -> spanOf(id).stream())
        .flatMap(span -> span.shards().boxed())
        .collect(toSet());
  }

  private Optional<ShardSpan> spanOf(long id) {
    return registered.complete().containsKey(id)
        ? Optional.of(new ShardSpan(plan.homeOf(id), plan.homeOf(id)))
        : segments.spanOf(id);
  }

  private List<NodeAddress> keepersOf(ShardSpan span, int copies) {
    return span.shards()
        .mapToObj(shard -> plan.keepers(shard, copies))
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  /** Call it once all nodes have been judged. The lists are left out if the node has them. */
  ReplicaOrders.Wanted wantedOn(NodeAddress node, long knownDigest) {
    List<Integer> shards = shardsByOwner.getOrDefault(node, List.of());
    long digest = 0;
    for (int shard : shards) {
      long files =
          segments.recordOf(shard).digest + derivedOn(node, shard).digest + blobsOf(shard).digest;
      digest = Hashes.of(digest, Hashes.of(files, sourcesOf(shard).hashCode()));
    }
    digest |= 1;
    return new ReplicaOrders.Wanted(
        segments.epoch(),
        purged,
        digest,
        digest == knownDigest
            ? Optional.empty()
            : Optional.of(shards.stream().map(shard -> filesOn(node, shard)).toList()));
  }

  private OfShard<Segment> derivedOn(NodeAddress owner, int shard) {
    return plan.keepers(shard, plan.derived().kept()).contains(owner)
        ? segments.derivedOf(shard)
        : NO_SEGMENTS;
  }

  private ReplicaOrders.ShardFiles filesOn(NodeAddress owner, int shard) {
    return filesOf(shard, derivedOn(owner, shard));
  }

  private ReplicaOrders.ShardFiles filesOf(int shard, OfShard<Segment> derived) {
    OfShard<Segment> record = segments.recordOf(shard);
    return new ReplicaOrders.ShardFiles(
        sourcesOf(shard),
        concat(filesOf(concat(record.current, derived.current)), blobsOf(shard).current),
        concat(filesOf(concat(record.older, derived.older)), blobsOf(shard).older));
  }

  private static List<BlobFile> filesOf(List<Segment> some) {
    return Lists.transform(some, BlobFile::of);
  }

  /** The shard's files in the newest snapshot. */
  List<BlobFile> currentOf(int shard) {
    return filesOf(shard, segments.derivedOf(shard)).current();
  }

  /** The owners that should hold this file of the shard. */
  List<NodeAddress> keepersOf(BlobFile file, int shard) {
    return plan.keepers(shard, copiesOf(file.id()));
  }

  private int copiesOf(long id) {
    return segments.isDerivedSegment(id) ? plan.derived().kept() : REPLICATION_FACTOR;
  }

  /** The files of the newest snapshot that the node owns. */
  List<BlobFile> currentOn(NodeAddress node) {
    return shardsByOwner.getOrDefault(node, List.of()).stream()
        .flatMap(shard -> filesOn(node, shard).current().stream())
        .toList();
  }

  private OfShard<BlobFile> blobsOf(int shard) {
    return blobsByHome.getOrDefault(shard, NO_FILES);
  }

  private List<NodeAddress> sourcesOf(int shard) {
    return concat(
        keepersOf(segments.sharersOf(shard), REPLICATION_FACTOR),
        otherHolders.getOrDefault(shard, List.of()));
  }

  private static <T> List<T> concat(List<T> first, List<T> second) {
    return second.isEmpty() ? first : Stream.concat(first.stream(), second.stream()).toList();
  }
}
