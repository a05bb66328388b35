package coref.coordination.placement;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingInt;

import com.google.common.collect.Sets;
import coref.coordination.placement.ShardPlacement.Replicas;
import coref.dataflow.codec.Hashes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * Plans two nodes for each shard, in different zones if there are several. As far as that allows,
 * no node has two copies more than another.
 *
 * <p>It starts from the last plan, and moves only the copies of nodes that are gone and those that
 * evenness demands. A node shares its shards with as many different partners as it can, so that its
 * load spreads when it fails. Ties are broken by a hash and never by name, since nodes with
 * adjacent names tend to fail together.
 *
 * <p>A full node serves only shards whose files it owns, since it could not fetch others. That
 * counts for more than zones.
 */
final class PlacementPlanner {
  private final ShardPlacement old;
  private final Map<String, String> zoneByNode;
  private final Set<String> away;
  private final Map<String, Set<Integer>> ownedByFull;
  private final boolean severalZones;
  private final NeighbourSeparation neighbours;
  private final List<List<String>> planned = new ArrayList<>();
  private final Map<String, Set<Integer>> shardsOf = new LinkedHashMap<>();

  /** For each node, how many of its shards each other node has too. */
  private final Map<String, Map<String, Integer>> sharedWith = new HashMap<>();

  private PlacementPlanner(
      ShardPlacement old,
      List<List<String>> preferred,
      Map<String, String> zoneByNode,
      Set<String> away,
      Map<String, Set<Integer>> ownedByFull) {
    this.away = away;
    this.ownedByFull = ownedByFull;
    this.old = old;
    this.zoneByNode = zoneByNode;
    this.severalZones = Set.copyOf(zoneByNode.values()).size() > 1;
    this.neighbours = new NeighbourSeparation(zoneByNode);
    for (String node :
        zoneByNode.keySet().stream()
            .sorted(Comparator.<String>comparingLong(Hashes::of).thenComparing(it -> it))
            .toList()) {
      shardsOf.put(node, new TreeSet<>());
      sharedWith.put(node, new HashMap<>());
    }
    for (int shard = 0; shard < old.shards(); shard++) {
      planned.add(new ArrayList<>());
      keep(shard, preferred.get(shard));
      if (away.containsAll(planned.get(shard))) {
        // Nobody would answer for it, so it cannot wait.
        for (String node : List.copyOf(planned.get(shard))) {
          remove(shard, node);
        }
        keep(shard, preferred.get(shard).stream().filter(node -> !away.contains(node)).toList());
      }
    }
  }

  private void keep(int shard, List<String> nodes) {
    for (String node : nodes) {
      if (planned.get(shard).size() < ShardPlacement.SERVING_REPLICAS
          && shardsOf.containsKey(node)
          && hasRoom(node, shard)
          && fitsBeside(node, planned.get(shard).stream())) {
        add(shard, node);
      }
    }
  }

  /** The placement with a plan for these nodes. Nobody stops holding a shard yet. */
  static ShardPlacement plan(ShardPlacement old, Map<String, String> zoneByNode) {
    return plan(
        old, old.copies().stream().map(Replicas::planned).toList(), zoneByNode, Set.of(), Map.of());
  }

  /**
   * @param preferred the nodes that each shard keeps if it can, the most wanted first
   * @param away those of the nodes that are down. Nothing is moved for evenness until they return
   *     or are given up
   * @param ownedByFull the nodes that are full, each with the shards whose files it owns
   */
  static ShardPlacement plan(
      ShardPlacement old,
      List<List<String>> preferred,
      Map<String, String> zoneByNode,
      Set<String> away,
      Map<String, Set<Integer>> ownedByFull) {
    PlacementPlanner planner = new PlacementPlanner(old, preferred, zoneByNode, away, ownedByFull);
    planner.fillMissingReplicas();
    if (away.isEmpty()) {
      planner.rebalance();
    }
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
            comparing((String node) -> !hasRoom(node, shard))
                .thenComparing(node -> !fitsBeside(node, planned.get(shard).stream()))
                .thenComparing(node -> away.contains(node))
                .thenComparing(node -> !holds(node, shard))
                .thenComparingInt(this::load)
                .thenComparingInt(node -> shared(node, planned.get(shard)))
                .thenComparing(node -> neighbours.isBeside(node, planned.get(shard)))
                .thenComparingLong(node -> Hashes.of(shard, node.hashCode())))
        .orElseThrow();
  }

  private boolean hasRoom(String node, int shard) {
    return !ownedByFull.containsKey(node) || ownedByFull.get(node).contains(shard);
  }

  private boolean fitsBeside(String node, Stream<String> partners) {
    return partners.noneMatch(
        partner ->
            partner.equals(node)
                || (severalZones && zoneByNode.get(partner).equals(zoneByNode.get(node))));
  }

  private void rebalance() {
    while (moveOneCopy()) {
      // Each move makes the loads more even, so this ends.
    }
  }

  /** From the fullest node of some zone to the emptiest of some zone, the widest gap first. */
  private boolean moveOneCopy() {
    Comparator<String> byLoad = comparingInt(this::load);
    for (String from : firstOfEachZone(shardsOf.keySet(), byLoad.reversed())) {
      for (String to :
          firstOfEachZone(Sets.difference(shardsOf.keySet(), ownedByFull.keySet()), byLoad)) {
        if (load(from) - load(to) < 2) {
          break;
        }
        Optional<Integer> shard = cheapestToMove(from, to);
        if (shard.isPresent()) {
          remove(shard.get(), from);
          add(shard.get(), to);
          return true;
        }
      }
    }
    return false;
  }

  private List<String> firstOfEachZone(Set<String> nodes, Comparator<String> order) {
    Map<String, String> byZone = new TreeMap<>();
    nodes.forEach(node -> byZone.merge(zoneByNode.get(node), node, BinaryOperator.minBy(order)));
    return byZone.values().stream().sorted(order).toList();
  }

  private Optional<Integer> cheapestToMove(String from, String to) {
    return shardsOf.get(from).stream()
        .filter(shard -> fitsBeside(to, planned.get(shard).stream().filter(it -> !it.equals(from))))
        .min(
            comparing((Integer shard) -> !holds(to, shard))
                .thenComparing(shard -> holds(from, shard))
                .thenComparing(shard -> !old.servingNodes(shard).containsAll(planned.get(shard)))
                .thenComparingInt(shard -> shared(to, planned.get(shard)))
                .thenComparingLong(shard -> Hashes.of(shard, to.hashCode())));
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
