package coref.coordination.placement;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToDoubleFunction;

/**
 * Chooses which of a shard's nodes runs its tasks, so that the busiest node is done as soon as can
 * be.
 *
 * <p>A node hands a shard to its partner, who hands another on, until one reaches a node that would
 * still be done before the first was. When no such chain is left the choice is optimal (Harvey et
 * al., "Semi-matchings for bipartite graphs and load balancing", 2003).
 */
public final class TaskAssigner {
  private final List<List<String>> nodes = new ArrayList<>();
  private final SortedMap<String, Set<Integer>> runs = new TreeMap<>();
  private final ToDoubleFunction<String> cost;

  private TaskAssigner(List<List<String>> candidates, ToDoubleFunction<String> cost) {
    this.cost = cost;
    for (List<String> ofShard : candidates) {
      ofShard.forEach(node -> runs.putIfAbsent(node, new TreeSet<>()));
      runs.get(ofShard.get(0)).add(nodes.size());
      nodes.add(new ArrayList<>(ofShard));
    }
  }

  /**
   * Each shard's one or two candidates, with its runner first. Changes as few as it must.
   *
   * @param cost how long a node takes for a shard
   */
  public static List<List<String>> balance(
      List<List<String>> candidates, ToDoubleFunction<String> cost) {
    TaskAssigner assigner = new TaskAssigner(candidates, cost);
    while (assigner.offloadEach()) {}
    return assigner.nodes;
  }

  private boolean offloadEach() {
    double least = runs.keySet().stream().mapToDouble(node -> time(node, 1)).min().orElse(0);
    Map<String, Double> bounds = new HashMap<>();
    boolean improved = false;
    for (String node : runs.keySet()) {
      improved |= time(node, 0) > least && offload(node, bounds);
    }
    return improved;
  }

  /** What a node would take with this many shards more. */
  private double time(String node, int more) {
    return (runs.get(node).size() + more) * cost.applyAsDouble(node);
  }

  /**
   * @param bounds by node, a time below which an earlier search found no chain from it. Without
   *     them each node would search the whole cluster. They are exact in the last round, which
   *     changes nothing
   */
  private boolean offload(String busy, Map<String, Double> bounds) {
    double busyTime = time(busy, 0);
    List<String> searched = new ArrayList<>();
    Map<String, Integer> reachedThrough = new HashMap<>();
    for (Queue<String> queue = new ArrayDeque<>(List.of(busy)); !queue.isEmpty(); ) {
      String node = queue.remove();
      if (bounds.getOrDefault(node, 0.0) >= busyTime) {
        continue;
      }
      searched.add(node);
      if (time(node, 1) < busyTime) {
        while (!node.equals(busy)) {
          node = reassign(reachedThrough.get(node));
        }
        return true;
      }
      for (int shard : runs.get(node)) {
        String partner = nodes.get(shard).get(nodes.get(shard).size() - 1);
        if (!partner.equals(busy) && reachedThrough.putIfAbsent(partner, shard) == null) {
          queue.add(partner);
        }
      }
    }
    searched.forEach(node -> bounds.put(node, busyTime));
    return false;
  }

  /** Makes the shard's other node its runner, and returns the former one. */
  private String reassign(int shard) {
    String former = nodes.get(shard).get(0);
    Collections.reverse(nodes.get(shard));
    runs.get(former).remove(shard);
    runs.get(nodes.get(shard).get(0)).add(shard);
    return former;
  }
}
