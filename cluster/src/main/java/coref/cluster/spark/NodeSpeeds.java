package coref.cluster.spark;

import java.util.HashMap;
import java.util.Map;

/**
 * How long each node takes for a shard, against the median node. Machines of one kind can differ by
 * a factor of two, and every stage waits for the slowest, so that one should run fewer shards.
 */
final class NodeSpeeds {
  /** Evidence fades over about so much of a task's time, which is a large epoch or two. */
  private static final double MEMORY_NANOS = 20e9;

  /** Each node counts as ordinary for so long on top, so that small epochs move nothing. */
  private static final double PRIOR_NANOS = 1e9;

  /**
   * Costs are rounded to powers of this. A shard that moves is read from a cold disk, and one step
   * of difference does not move one of a node's four.
   */
  private static final double STEP = 1.24;

  /** A fast node's disk must hold the mail of all its shards, and a slow one must be seen again. */
  private static final double MIN_COST = 0.6;

  private static final double MAX_COST = 3;

  private static final class Sums {
    double own;
    double median;
  }

  private final Map<String, Sums> byNode = new HashMap<>();

  /** Takes note of a stage, by each node's time for an ordinary task, and the median of those. */
  synchronized void observe(Map<String, Double> nanosByNode, double medianNanos) {
    double kept = Math.exp(-medianNanos / MEMORY_NANOS);
    for (Sums sums : byNode.values()) {
      sums.own *= kept;
      sums.median *= kept;
    }
    nanosByNode.forEach(
        (node, nanos) -> {
          Sums sums = byNode.computeIfAbsent(node, any -> new Sums());
          sums.own += Math.min(nanos, MAX_COST * medianNanos);
          sums.median += medianNanos;
        });
  }

  /** It is 1 for an ordinary node, and for an unknown one. */
  synchronized double cost(String node) {
    Sums sums = byNode.getOrDefault(node, new Sums());
    double ratio = Math.max(MIN_COST, (sums.own + PRIOR_NANOS) / (sums.median + PRIOR_NANOS));
    return Math.pow(STEP, (double) Math.round(Math.log(ratio) / Math.log(STEP)));
  }
}
