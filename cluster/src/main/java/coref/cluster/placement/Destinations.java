package coref.cluster.placement;

import coref.cluster.config.Address;
import coref.cluster.zookeeper.Member;
import coref.cluster.zookeeper.Membership;
import java.util.List;
import java.util.function.IntFunction;

/** The nodes on which a shard's new segments are wanted: those that are planned to serve it. */
public record Destinations(Placements placements, Membership membership)
    implements IntFunction<List<Address>> {
  @Override
  public List<Address> apply(int shard) {
    Placement placement = placements.current();
    if (shard >= placement.shards()) {
      return List.of();
    }
    return placement.copies().get(shard).planned().stream()
        .flatMap(id -> membership.get().get(id).stream())
        .map(Member::address)
        .toList();
  }
}
