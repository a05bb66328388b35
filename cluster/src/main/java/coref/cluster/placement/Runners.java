package coref.cluster.placement;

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

/**
 * Chooses which of a shard's nodes runs its tasks, so that the busiest node runs as few as can be.
 *
 * <p>A node hands a shard to its partner, who hands another on, until one reaches a node that runs
 * at least two fewer than the first. When no such chain is left the choice is optimal (Harvey et
 * al., "Semi-matchings for bipartite graphs and load balancing", 2003).
 */
public final class Runners {
  private final List<List<String>> nodes = new ArrayList<>();
  private final SortedMap<String, Set<Integer>> runs = new TreeMap<>();

  private Runners(List<List<String>> candidates) {
    for (List<String> ofShard : candidates) {
      ofShard.forEach(node -> runs.putIfAbsent(node, new TreeSet<>()));
      runs.get(ofShard.get(0)).add(nodes.size());
      nodes.add(new ArrayList<>(ofShard));
    }
  }

  /** Each shard's one or two candidates, with its runner first. Changes as few as it must. */
  public static List<List<String>> balance(List<List<String>> candidates) {
    Runners runners = new Runners(candidates);
    for (boolean improved = true; improved; ) {
      improved = runners.runs.keySet().stream().anyMatch(runners::relieve);
    }
    return runners.nodes;
  }

  private boolean relieve(String busy) {
    Map<String, Integer> reachedThrough = new HashMap<>();
    for (Queue<String> queue = new ArrayDeque<>(List.of(busy)); !queue.isEmpty(); ) {
      String node = queue.remove();
      if (runs.get(node).size() <= runs.get(busy).size() - 2) {
        while (!node.equals(busy)) {
          node = handOver(reachedThrough.get(node));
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
    return false;
  }

  /** Makes the shard's other node its runner, and returns the former one. */
  private String handOver(int shard) {
    String former = nodes.get(shard).get(0);
    Collections.reverse(nodes.get(shard));
    runs.get(former).remove(shard);
    runs.get(nodes.get(shard).get(0)).add(shard);
    return former;
  }
}
