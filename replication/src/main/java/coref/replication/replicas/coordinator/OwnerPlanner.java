package coref.replication.replicas.coordinator;

import static coref.config.NodeConfig.REPLICATION_FACTOR;

import coref.config.NodeAddress;
import coref.dataflow.codec.Hashes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses each shard's three owners: the two nodes that are planned to serve it, which then read
 * its files in place, and a third, in a zone of its own if there is one. The third copies make the
 * number of shards on the nodes as even as the zones allow, and otherwise stay where they are.
 */
public final class OwnerPlanner {
  private static final int THIRD = REPLICATION_FACTOR - 1;

  private final Map<NodeAddress, String> zones;
  private final Set<NodeAddress> away;
  private final int zoneCount;
  private final List<List<NodeAddress>> owners = new ArrayList<>();
  private final Map<NodeAddress, Integer> load = new LinkedHashMap<>();
  private final Map<NodeAddress, Set<Integer>> thirdCopies = new HashMap<>();

  /** The third copy of this shard could come from that node. */
  private record Step(int shard, NodeAddress from) {}

  private OwnerPlanner(Map<NodeAddress, String> zones, Set<NodeAddress> away) {
    this.away = away;
    this.zones = zones;
    this.zoneCount = Set.copyOf(zones.values()).size();
    for (NodeAddress node :
        zones.keySet().stream().sorted(Comparator.comparing(NodeAddress::toString)).toList()) {
      load.put(node, 0);
      thirdCopies.put(node, new TreeSet<>());
    }
  }

  /**
   * @param before each shard's owners so far, or nothing
   * @param serving the nodes that are planned to serve each shard
   * @param zones of the nodes to plan for. With fewer than three, former owners stay named
   */
  public static List<List<NodeAddress>> plan(
      List<List<NodeAddress>> before,
      List<List<NodeAddress>> serving,
      Map<NodeAddress, String> zones) {
    return plan(before, serving, zones, Set.of());
  }

  /**
   * The same while some of the nodes are down. They keep their shards, and none moves for evenness.
   */
  public static List<List<NodeAddress>> plan(
      List<List<NodeAddress>> before,
      List<List<NodeAddress>> serving,
      Map<NodeAddress, String> zones,
      Set<NodeAddress> away) {
    OwnerPlanner planner = new OwnerPlanner(zones, away);
    int shards = serving.size();
    IntFunction<List<NodeAddress>> former =
        shard ->
            before.isEmpty()
                ? List.of()
                : before.get((int) ((long) shard * before.size() / shards));
    for (int shard = 0; shard < shards; shard++) {
      planner.owners.add(new ArrayList<>());
      planner.keep(shard, serving.get(shard));
      planner.keep(shard, former.apply(shard));
    }
    IntStream.range(0, shards).forEach(planner::fill);
    if (away.isEmpty()) {
      planner.rebalance();
    }
    return IntStream.range(0, shards)
        .mapToObj(
            shard ->
                Stream.concat(planner.owners.get(shard).stream(), former.apply(shard).stream()))
        .map(nodes -> nodes.distinct().limit(REPLICATION_FACTOR).toList())
        .toList();
  }

  private void keep(int shard, List<NodeAddress> nodes) {
    for (NodeAddress node : nodes) {
      if (owners.get(shard).size() < REPLICATION_FACTOR && fits(node, owners.get(shard))) {
        add(shard, node);
      }
    }
  }

  /** Ties are broken by a hash, so that a node's shards have many different partners. */
  private void fill(int shard) {
    while (owners.get(shard).size() < Math.min(REPLICATION_FACTOR, zones.size())) {
      add(
          shard,
          load.keySet().stream()
              .filter(node -> fits(node, owners.get(shard)))
              .min(
                  Comparator.<NodeAddress, Boolean>comparing(away::contains)
                      .thenComparingInt(load::get)
                      .thenComparingLong(node -> Hashes.of(shard, node.hashCode())))
              .orElseThrow());
    }
  }

  private boolean fits(NodeAddress node, List<NodeAddress> partners) {
    String zone = zones.get(node);
    if (zone == null || partners.contains(node)) {
      return false;
    }
    return partners.size() >= zoneCount
        || partners.stream().map(zones::get).noneMatch(zone::equals);
  }

  private void add(int shard, NodeAddress node) {
    if (owners.get(shard).size() == THIRD) {
      thirdCopies.get(node).add(shard);
    }
    owners.get(shard).add(node);
    load.merge(node, 1, Integer::sum);
  }

  private void rebalance() {
    Set<NodeAddress> settled = new HashSet<>();
    while (settled.size() < load.size()) {
      NodeAddress fullest =
          load.keySet().stream()
              .filter(node -> !settled.contains(node))
              .max(Comparator.comparingInt(load::get))
              .orElseThrow();
      if (load.get(fullest) - Collections.min(load.values()) < 2) {
        return;
      }
      relieve(fullest, settled);
    }
  }

  /**
   * Moves third copies along the shortest chain from this node to one with two copies fewer. If
   * there is none, every node that the search has reached is settled.
   */
  private void relieve(NodeAddress fullest, Set<NodeAddress> settled) {
    List<NodeAddress> unreached = new ArrayList<>(load.keySet());
    unreached.removeIf(node -> node.equals(fullest) || settled.contains(node));
    unreached.sort(Comparator.comparingInt(load::get));
    Map<NodeAddress, Step> reachedBy = new HashMap<>();
    Deque<NodeAddress> queue = new ArrayDeque<>(List.of(fullest));
    while (!queue.isEmpty()) {
      NodeAddress from = queue.remove();
      for (int shard : thirdCopies.get(from)) {
        for (NodeAddress to : unreached) {
          if (fits(to, owners.get(shard).subList(0, THIRD))) {
            reachedBy.put(to, new Step(shard, from));
            queue.add(to);
            if (load.get(fullest) - load.get(to) >= 2) {
              moveAlong(reachedBy, to);
              return;
            }
          }
        }
        unreached.removeIf(reachedBy::containsKey);
      }
    }
    settled.add(fullest);
    settled.addAll(reachedBy.keySet());
  }

  private void moveAlong(Map<NodeAddress, Step> reachedBy, NodeAddress last) {
    for (NodeAddress to = last; reachedBy.containsKey(to); to = reachedBy.get(to).from) {
      Step step = reachedBy.get(to);
      owners.get(step.shard).remove(step.from);
      thirdCopies.get(step.from).remove(step.shard);
      load.merge(step.from, -1, Integer::sum);
      add(step.shard, to);
    }
  }
}
