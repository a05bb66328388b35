package coref.replication.replicas.coordinator;

import coref.config.NodeAddress;
import coref.replication.replicas.ReplicaPlan;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Decides which shards leave the nodes that cannot hold them: only as many as other nodes have room
 * for. A node that was given more would overflow in turn, and pass them on without end. The others
 * stay, with their newest files on substitutes.
 */
final class OverflowRelief {
  private OverflowRelief() {}

  /**
   * For each full node, the shards that it is to lose.
   *
   * @param overflowing the full nodes, each with the shards that it cannot hold
   * @param spareShards for how many more shards each of the others has room under this plan
   */
  static Map<NodeAddress, Set<Integer>> shardsToMove(
      ReplicaPlan plan,
      Map<NodeAddress, Set<Integer>> overflowing,
      Map<NodeAddress, Integer> spareShards) {
    // The planner spreads them evenly, so the node with the least room sets the limit for all.
    int limit = spareShards.isEmpty() ? 0 : Collections.min(spareShards.values());
    Map<NodeAddress, Integer> given = new HashMap<>();
    spareShards.keySet().forEach(node -> given.put(node, 0));
    Map<NodeAddress, Set<Integer>> moving = new HashMap<>();
    for (NodeAddress node : plan.addresses()) {
      if (overflowing.containsKey(node)) {
        moving.put(node, new TreeSet<>());
        for (int shard : new TreeSet<>(overflowing.get(node))) {
          given.keySet().stream()
              .filter(it -> given.get(it) < limit && !plan.owners().get(shard).contains(it))
              .min(Comparator.comparingInt(given::get))
              .ifPresent(
                  taker -> {
                    given.merge(taker, 1, Integer::sum);
                    moving.get(node).add(shard);
                  });
        }
      }
    }
    return moving;
  }
}
