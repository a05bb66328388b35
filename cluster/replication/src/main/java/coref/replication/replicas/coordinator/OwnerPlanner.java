package coref.replication.replicas.coordinator;

import static coref.config.NodeConfig.REPLICATION_FACTOR;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Maps;
import coref.config.NodeAddress;
import coref.dataflow.codec.Hashes;
import coref.replication.replicas.ReplicaPlan;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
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
 *
 * <p>A full node keeps the shards that it holds whole. It gets another only if that would otherwise
 * have fewer than three owners. Three copies count for more than three zones.
 */
public final class OwnerPlanner {
  private static final int THIRD = REPLICATION_FACTOR - 1;

  private final Map<NodeAddress, String> zones;
  private final Set<NodeAddress> away;
  private final Map<NodeAddress, Set<Integer>> heldByFull;

  /** For each shard, how many zones have a node with room for it. */
  private final int[] zoneCounts;

  private final List<List<NodeAddress>> owners = new ArrayList<>();
  private final Map<NodeAddress, Integer> load = new LinkedHashMap<>();
  private final Map<NodeAddress, Set<Integer>> thirdCopies = new HashMap<>();

  /** The third copy of this shard could come from that node. */
  private record Step(int shard, NodeAddress from) {}

  private OwnerPlanner(
      Map<NodeAddress, String> zones,
      Set<NodeAddress> away,
      Map<NodeAddress, Set<Integer>> heldByFull,
      int shards) {
    this.away = away;
    this.heldByFull = heldByFull;
    this.zones = zones;
    Map<String, List<NodeAddress>> byZone = zones.keySet().stream().collect(groupingBy(zones::get));
    this.zoneCounts = new int[shards];
    Arrays.setAll(
        zoneCounts,
        shard ->
            (int)
                byZone.values().stream()
                    .filter(nodes -> nodes.stream().anyMatch(it -> hasRoom(it, shard)))
                    .count());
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
    return plan(before, serving, zones, Set.of(), Map.of());
  }

  /**
   * The same while some of the nodes are down. They keep their shards, and none moves for evenness.
   *
   * @param heldByFull the nodes that are full, each with the shards that it holds whole
   */
  public static List<List<NodeAddress>> plan(
      List<List<NodeAddress>> before,
      List<List<NodeAddress>> serving,
      Map<NodeAddress, String> zones,
      Set<NodeAddress> away,
      Map<NodeAddress, Set<Integer>> heldByFull) {
    int shards = serving.size();
    OwnerPlanner planner = new OwnerPlanner(zones, away, heldByFull, shards);
    IntFunction<List<NodeAddress>> former = shard -> formerOwners(before, shard, shards);
    for (int shard = 0; shard < shards; shard++) {
      planner.owners.add(new ArrayList<>());
      planner.keep(shard, serving.get(shard));
      planner.keep(shard, former.apply(shard).stream().skip(THIRD).limit(1).toList());
      planner.keep(shard, former.apply(shard));
    }
    IntStream.range(0, shards).forEach(planner::fill);
    if (away.isEmpty()) {
      planner.rebalance();
    }
    return IntStream.range(0, shards)
        .mapToObj(shard -> planner.completed(shard, former.apply(shard)))
        .toList();
  }

  /** The owners that one of so many shards had in an earlier plan, which may precede a split. */
  public static List<NodeAddress> formerOwners(
      List<List<NodeAddress>> before, int shard, int shards) {
    return before.isEmpty() ? List.of() : before.get((int) ((long) shard * before.size() / shards));
  }

  /** Those of so many shards that a node owns in a plan, which may precede a split. */
  public static Set<Integer> shardsOf(
      NodeAddress node, List<List<NodeAddress>> owners, int shards) {
    return IntStream.range(0, shards)
        .filter(shard -> formerOwners(owners, shard, shards).contains(node))
        .boxed()
        .collect(toSet());
  }

  /** The nodes that are full, each with those of so many shards that the plan leaves it. */
  public static Map<NodeAddress, Set<Integer>> ownedByFullNodes(ReplicaPlan plan, int shards) {
    return Maps.toMap(plan.full(), node -> shardsOf(node, plan.owners(), shards));
  }

  /** Where too few nodes have room, full ones are named, and after them former owners. */
  private List<NodeAddress> completed(int shard, List<NodeAddress> former) {
    return Stream.of(
            owners.get(shard).stream(),
            former.stream().filter(zones::containsKey),
            load.keySet().stream(),
            former.stream())
        .flatMap(nodes -> nodes)
        .distinct()
        .limit(REPLICATION_FACTOR)
        .toList();
  }

  private void keep(int shard, List<NodeAddress> nodes) {
    for (NodeAddress node : nodes) {
      if (owners.get(shard).size() < REPLICATION_FACTOR && fits(node, shard, owners.get(shard))) {
        add(shard, node);
      }
    }
  }

  /** Ties are broken by a hash, so that a node's shards have many different partners. */
  private void fill(int shard) {
    for (int have = owners.get(shard).size(); have < REPLICATION_FACTOR; have++) {
      load.keySet().stream()
          .filter(node -> fits(node, shard, owners.get(shard)))
          .min(
              Comparator.<NodeAddress, Boolean>comparing(away::contains)
                  .thenComparingInt(load::get)
                  .thenComparingLong(node -> Hashes.of(shard, node.hashCode())))
          .ifPresent(node -> add(shard, node));
    }
  }

  private boolean hasRoom(NodeAddress node, int shard) {
    return !heldByFull.containsKey(node) || heldByFull.get(node).contains(shard);
  }

  private boolean fits(NodeAddress node, int shard, List<NodeAddress> partners) {
    String zone = zones.get(node);
    if (zone == null || partners.contains(node) || !hasRoom(node, shard)) {
      return false;
    }
    return partners.size() >= zoneCounts[shard]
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
          if (fits(to, shard, owners.get(shard).subList(0, THIRD))) {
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
