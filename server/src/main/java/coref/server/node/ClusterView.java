package coref.server.node;

import coref.cluster.config.NodeConfig;
import coref.cluster.election.DistributorStatus;
import coref.cluster.placement.Placement;
import coref.cluster.placement.Placements;
import coref.cluster.storage.StorageHealth;
import coref.cluster.zookeeper.Member;
import coref.cluster.zookeeper.Members;
import coref.cluster.zookeeper.Membership;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.curator.framework.CuratorFramework;

/** The cluster as this node last heard of it. It decides whom to ask, and never what is true. */
final class ClusterView {
  private record NodeStatus(
      String id, String address, boolean live, boolean draining, boolean voter, long shards) {}

  private final String self;
  private final CuratorFramework curator;
  private final Membership membership;
  private final Placements placements;

  ClusterView(String self, CuratorFramework curator) {
    this.self = self;
    this.curator = curator;
    this.membership = new Membership(curator);
    this.placements = new Placements(curator);
  }

  Members members() {
    return membership.get();
  }

  List<String> gateways() {
    return members().all().stream().filter(Member::live).map(Member::id).toList();
  }

  /** Whom to ask about a shard. */
  List<String> holders(int shard) {
    return placements.current().holders(shard);
  }

  /** Who fetches a shard whose holders are both down. All gateways choose the same node. */
  List<String> standIn(int shard) {
    List<String> others = new ArrayList<>(gateways());
    others.removeAll(holders(shard));
    return others.isEmpty() ? others : List.of(others.get(shard % others.size()));
  }

  /** The shards whose files this node keeps, or null while no placement is known. */
  Set<Integer> kept() {
    Placement placement = placements.current();
    return placement.shards() == 0 ? null : placement.keptBy(self);
  }

  boolean isEveryShardHeld() {
    Placement placement = placements.current();
    return placement.shards() > 0
        && placement.copies().stream().noneMatch(copies -> copies.holders().isEmpty());
  }

  Map<String, Object> describe(StorageHealth storage) throws IOException {
    Map<String, Object> description = new LinkedHashMap<>();
    description.put("copies", NodeConfig.COPIES);
    description.put("storage", storage.plusShort(shardsShortOfCopies()));
    description.put("nodes", members().all().stream().map(this::statusOf).toList());
    description.put("distributor", DistributorStatus.read(curator).orElse(null));
    return description;
  }

  private long shardsShortOfCopies() {
    Set<String> live = Set.copyOf(gateways());
    return placements.current().copies().stream()
        .filter(
            shard -> shard.holders().stream().filter(live::contains).count() < Placement.HOLDERS)
        .count();
  }

  private NodeStatus statusOf(Member member) {
    Placement placement = placements.current();
    return new NodeStatus(
        member.id(),
        member.address().toString(),
        member.live(),
        member.draining(),
        members().voters().contains(member.address()),
        IntStream.range(0, placement.shards())
            .filter(shard -> placement.holders(shard).contains(member.id()))
            .count());
  }
}
