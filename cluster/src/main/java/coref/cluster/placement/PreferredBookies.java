package coref.cluster.placement;

import coref.cluster.config.NodeAddress;
import coref.cluster.zookeeper.ClusterMember;
import coref.cluster.zookeeper.MembershipCache;
import java.util.List;
import java.util.function.IntFunction;

/** The nodes on which a shard's new segments are wanted: those that are planned to serve it. */
public record PreferredBookies(PlacementCache placements, MembershipCache membership)
    implements IntFunction<List<NodeAddress>> {
  @Override
  public List<NodeAddress> apply(int shard) {
    ShardPlacement placement = placements.current();
    if (shard >= placement.shards()) {
      return List.of();
    }
    return placement.copies().get(shard).planned().stream()
        .flatMap(id -> membership.get().get(id).stream())
        .map(ClusterMember::address)
        .toList();
  }
}
