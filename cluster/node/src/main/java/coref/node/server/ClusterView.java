package coref.node.server;

import coref.config.GrownSize;
import coref.config.NodeAddress;
import coref.config.NodeConfig;
import coref.coordination.health.ImpairedNodes;
import coref.coordination.placement.PlacementCache;
import coref.coordination.placement.ShardPlacement;
import coref.coordination.placement.ZoneWarnings;
import coref.coordination.register.Relays;
import coref.coordination.zookeeper.ClusterMember;
import coref.coordination.zookeeper.ClusterMembers;
import coref.coordination.zookeeper.DownServers;
import coref.coordination.zookeeper.LostNodes;
import coref.coordination.zookeeper.MembershipCache;
import coref.coordination.zookeeper.VoterEnsemble;
import coref.node.election.DistributorStatus;
import coref.node.restart.ClusterState;
import coref.replication.replicas.ReplicaPlan;
import coref.replication.storage.StorageHealth;
import coref.rpc.tls.NodeTls;
import coref.server.gateway.backend.ClusterHealth;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.apache.curator.framework.CuratorFramework;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The cluster as this node last heard of it. It decides whom to ask, and never what is true. */
final class ClusterView {
  private record MemberStatus(
      String id,
      String address,
      String zone,
      boolean live,
      boolean draining,
      boolean voter,
      boolean relay,
      long shards) {}

  private static final Logger LOG = LoggerFactory.getLogger(ClusterView.class);
  private static final Duration STATUS_AGE_PER_NODE = Duration.ofMillis(5);

  private final NodeConfig self;
  private final CuratorFramework curator;
  private volatile long chainBytes = Long.MAX_VALUE;
  private final MembershipCache membership;
  private final PlacementCache placements;
  private final Relays relays;
  private long backlog;
  private long backlogExpires = System.nanoTime();

  ClusterView(NodeConfig self, CuratorFramework curator) {
    this.self = self;
    this.curator = curator;
    this.membership = new MembershipCache(curator);
    this.placements = new PlacementCache(curator);
    this.relays = new Relays(self.address(), membership::get, System::nanoTime);
  }

  ClusterMembers members() {
    return membership.get();
  }

  Relays relays() {
    return relays;
  }

  /** Empty while nobody leads. May block. */
  Optional<DistributorStatus> distributor() throws IOException {
    return DistributorStatus.read(curator);
  }

  /** As the last distributor that this node has heard of has said it. May block. */
  long chainBytesOfSmallestWorker() {
    try {
      distributor().ifPresent(it -> chainBytes = it.chainBytes());
    } catch (IOException e) {
      // The decision that asks needs ZooKeeper too, and will tell of the outage.
    }
    return chainBytes;
  }

  /**
   * How many mentions the epoch under way has taken up. The status names every node, so the more
   * there are, the less often each reads it. May block.
   */
  synchronized long recentBacklog() throws IOException {
    if (System.nanoTime() - backlogExpires >= 0) {
      backlog = distributor().map(DistributorStatus::backlog).orElse(0L);
      backlogExpires = System.nanoTime() + members().all().size() * STATUS_AGE_PER_NODE.toNanos();
    }
    return backlog;
  }

  List<String> gateways() {
    return members().all().stream().filter(ClusterMember::live).map(ClusterMember::id).toList();
  }

  /** Whom to ask about a shard of a snapshot that has so many. */
  List<String> servingNodes(int shard, int shards) {
    return placements.current().servingNodes(shard, shards);
  }

  /**
   * The owner of the shard's files that does not serve it, if it has all that a read needs.
   *
   * @param ofRecord whether the read needs no derived table
   */
  Optional<String> standbyNode(int shard, int shards, ReplicaPlan plan, boolean ofRecord) {
    if (plan.shards() != shards) {
      return Optional.empty();
    }
    List<NodeAddress> owners =
        plan.keepers(shard, ofRecord ? NodeConfig.REPLICATION_FACTOR : plan.derived().kept());
    List<String> serving = servingNodes(shard, shards);
    return members().all().stream()
        .filter(it -> it.live() && owners.contains(it.address()) && !serving.contains(it.id()))
        .map(ClusterMember::id)
        .findFirst();
  }

  /** Who fetches a shard whose holders are both down. All gateways choose the same node. */
  List<String> fallbackNode(int shard, int shards) {
    List<String> others = new ArrayList<>(gateways());
    others.removeAll(servingNodes(shard, shards));
    return others.isEmpty() ? others : List.of(others.get(shard % others.size()));
  }

  /**
   * Those of so many shards that this node keeps loaded, or null while no placement is known. The
   * distributor says when to load one that it takes over from others.
   */
  Set<Integer> storedShards(int shards) {
    ShardPlacement placement = placements.current();
    if (placement.shards() == 0) {
      return null;
    }
    ShardPlacement placed = placement.forShards(shards);
    Set<Integer> stored = placed.shardsStoredOn(self.id());
    stored.removeIf(shard -> placed.copies().get(shard).fetching().contains(self.id()));
    return stored;
  }

  /** See {@link GrownSize}. */
  void noteSize() {
    try {
      GrownSize.note(self, placements.current().shards());
    } catch (IOException e) {
      LOG.warn("Could not note the number of shards, and will try again: {}", e.toString());
    }
  }

  boolean isEveryShardServed() {
    ShardPlacement placement = placements.current();
    return placement.shards() > 0
        && placement.copies().stream().noneMatch(copies -> copies.holders().isEmpty());
  }

  Map<String, Object> describe(StorageHealth storage, Optional<NodeTls> tls) throws IOException {
    Map<String, Object> description = new LinkedHashMap<>();
    description.put("copies", NodeConfig.REPLICATION_FACTOR);
    description.put("storage", storage.plusUnderReplicated(underReplicatedShards()));
    description.put("nodes", withLostNodes().stream().map(this::statusOf).toList());
    description.put("distributor", DistributorStatus.read(curator).orElse(null));
    description.put("node_tls", tls.isPresent());
    description.put("warnings", warnings(storage, tls));
    description.put("writes_wait", adviceOnAbsentVoter(storage).orElse(null));
    return description;
  }

  /** Ordered by id. */
  private List<ClusterMember> withLostNodes() throws IOException {
    Map<String, ClusterMember> byId = new TreeMap<>();
    LostNodes.read(curator).forEach(node -> byId.put(node.id(), node));
    for (ClusterMember node : members().all()) {
      boolean hasLeft = !node.live() && node.draining() && membership.isDrained(node.id());
      if (!hasLeft) {
        byId.put(node.id(), node);
      }
    }
    return List.copyOf(byId.values());
  }

  private List<String> warnings(StorageHealth storage, Optional<NodeTls> tls) throws IOException {
    List<String> warnings =
        new ArrayList<>(ZoneWarnings.of(members(), placements.current(), storage.poorlySpread()));
    ZoneWarnings.ofMissingZones(members()).ifPresent(warnings::add);
    warnings.addAll(storage.warnings());
    adviceOnAbsentVoter(storage).ifPresent(warnings::add);
    tls.flatMap(it -> it.expiryWarning(Instant.now())).ifPresent(warnings::add);
    Set<String> down = new TreeSet<>(DownServers.read(curator));
    if (!down.isEmpty()) {
      warnings.add("The shard server stays down on %s. Read server.log there.".formatted(down));
    }
    warnings.addAll(ImpairedNodes.read(curator).warnings(members()));
    if (GrownSize.exceeds(self, placements.current().shards())) {
      warnings.add("The cluster has outgrown this node's timeouts. Run `coref cluster restart`.");
    }
    return warnings;
  }

  private Optional<String> adviceOnAbsentVoter(StorageHealth storage) {
    List<NodeAddress> absent =
        members().voters().stream()
            .filter(it -> !storage.voters().contains(it.toString()))
            .toList();
    return members().voters().size() == NodeConfig.REPLICATION_FACTOR && absent.size() == 1
        ? Optional.of(VoterEnsemble.adviceWhileAwaiting(absent))
        : Optional.empty();
  }

  ClusterHealth health(StorageHealth storage, Optional<NodeTls> tls) throws IOException {
    List<ClusterMember> all = withLostNodes();
    long up = all.stream().filter(ClusterMember::live).count();
    Optional<DistributorStatus> distributor = DistributorStatus.read(curator);
    return new ClusterHealth(
        up,
        all.size() - up,
        storage.bookies().size(),
        storage.refilling().size(),
        storage.shortOfCopies() + underReplicatedShards(),
        storage.voters().size(),
        distributor.isPresent(),
        distributor.map(it -> it.executors().size()).orElse(0),
        distributor.map(DistributorStatus::backlog).orElse(0L),
        warnings(storage, tls).size());
  }

  ClusterState state(StorageHealth storage, long epoch) throws IOException {
    return ClusterState.of(
        new ClusterMembers(withLostNodes(), members().voters()),
        storage.plusUnderReplicated(underReplicatedShards()),
        distributor(),
        ZoneWarnings.of(members(), placements.current(), 0).isEmpty(),
        epoch);
  }

  private long underReplicatedShards() throws IOException {
    Set<String> live = new HashSet<>(gateways());
    live.removeAll(DownServers.read(curator));
    return placements.current().copies().stream()
        .filter(
            shard ->
                shard.holders().stream().filter(live::contains).count()
                    < ShardPlacement.SERVING_REPLICAS)
        .count();
  }

  private MemberStatus statusOf(ClusterMember member) {
    ShardPlacement placement = placements.current();
    return new MemberStatus(
        member.id(),
        member.address().toString(),
        member.zone().isEmpty() ? null : member.zone(),
        member.live(),
        member.draining(),
        members().voters().contains(member.address()),
        relays.all().contains(member.address()),
        IntStream.range(0, placement.shards())
            .filter(shard -> placement.servingNodes(shard).contains(member.id()))
            .count());
  }
}
