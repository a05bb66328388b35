package coref.cluster.placement;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingInt;

import coref.cluster.placement.ShardPlacement.Replicas;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Plans two nodes for each shard, so that no node has two copies more than another.
 *
 * <p>It starts from the last plan, and moves only the copies of nodes that are gone and those that
 * evenness demands. A node shares its shards with as many different partners as it can, so that its
 * load spreads when it fails.
 */
final class PlacementPlanner {
  private final ShardPlacement old;
  private final List<List<String>> planned = new ArrayList<>();
  private final Map<String, Set<Integer>> shardsOf = new LinkedHashMap<>();

  /** For each node, how many of its shards each other node has too. */
  private final Map<String, Map<String, Integer>> sharedWith = new HashMap<>();

  private PlacementPlanner(ShardPlacement old, Collection<String> nodes) {
    this.old = old;
    for (String node : new TreeSet<>(nodes)) {
      shardsOf.put(node, new TreeSet<>());
      sharedWith.put(node, new HashMap<>());
    }
    for (int shard = 0; shard < old.shards(); shard++) {
      planned.add(new ArrayList<>());
      for (String node : old.copies().get(shard).planned()) {
        if (shardsOf.containsKey(node)) {
          add(shard, node);
        }
      }
    }
  }

  /** The placement with a plan for these nodes. Nobody stops holding a shard yet. */
  static ShardPlacement plan(ShardPlacement old, Collection<String> nodes) {
    PlacementPlanner planner = new PlacementPlanner(old, nodes);
    planner.fillMissingReplicas();
    planner.rebalance();
    List<List<String>> ordered = TaskAssigner.balance(planner.planned, node -> 1);
    List<Replicas> copies = new ArrayList<>();
    for (int shard = 0; shard < old.shards(); shard++) {
      List<String> nodesOfShard = ordered.get(shard);
      boolean arrived =
          old.servingNodes(shard).containsAll(nodesOfShard)
              && nodesOfShard.size() == ShardPlacement.SERVING_REPLICAS;
      copies.add(new Replicas(arrived ? nodesOfShard : old.servingNodes(shard), nodesOfShard));
    }
    return new ShardPlacement(copies);
  }

  private void fillMissingReplicas() {
    for (int shard = 0; shard < planned.size(); shard++) {
      while (planned.get(shard).size()
          < Math.min(ShardPlacement.SERVING_REPLICAS, shardsOf.size())) {
        add(shard, bestNodeFor(shard));
      }
    }
  }

  private String bestNodeFor(int shard) {
    return shardsOf.keySet().stream()
        .filter(node -> !planned.get(shard).contains(node))
        .min(
            comparing((String node) -> !holds(node, shard))
                .thenComparingInt(this::load)
                .thenComparingInt(node -> shared(node, planned.get(shard))))
        .orElseThrow();
  }

  private void rebalance() {
    Comparator<String> byLoad = comparingInt(this::load);
    while (true) {
      String from = Collections.max(shardsOf.keySet(), byLoad);
      String to = Collections.min(shardsOf.keySet(), byLoad);
      if (load(from) - load(to) < 2) {
        return;
      }
      int shard = cheapestToMove(from, to);
      remove(shard, from);
      add(shard, to);
    }
  }

  private int cheapestToMove(String from, String to) {
    return shardsOf.get(from).stream()
        .filter(shard -> !planned.get(shard).contains(to))
        .min(
            comparing((Integer shard) -> !holds(to, shard))
                .thenComparing(shard -> holds(from, shard))
                .thenComparing(shard -> !old.servingNodes(shard).containsAll(planned.get(shard)))
                .thenComparingInt(shard -> shared(to, planned.get(shard))))
        .orElseThrow();
  }

  private void add(int shard, String node) {
    countShared(shard, node, 1);
    planned.get(shard).add(node);
    shardsOf.get(node).add(shard);
  }

  private void remove(int shard, String node) {
    planned.get(shard).remove(node);
    shardsOf.get(node).remove(shard);
    countShared(shard, node, -1);
  }

  private void countShared(int shard, String node, int change) {
    for (String partner : planned.get(shard)) {
      sharedWith.get(node).merge(partner, change, Integer::sum);
      sharedWith.get(partner).merge(node, change, Integer::sum);
    }
  }

  private boolean holds(String node, int shard) {
    return old.servingNodes(shard).contains(node);
  }

  private int load(String node) {
    return shardsOf.get(node).size();
  }

  /** How many copies the partners have of the node's shards. */
  private int shared(String node, List<String> partners) {
    int shared = 0;
    for (String partner : partners) {
      shared += sharedWith.get(node).getOrDefault(partner, 0);
    }
    return shared;
  }
}
