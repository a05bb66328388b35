package coref.workers.stragglers;

import static java.util.stream.Collectors.collectingAndThen;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.math.Quantiles;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * How long each node has lately taken for a task, against the cluster's median. Thread-safe. See
 * journal/stragglers.md and journal/the-last-node.md.
 */
public final class NodeSpeeds {
  /** A stage counts by its median task's time, and fades over so much of that time: about a day. */
  private static final double MEMORY_MILLIS = 3000;

  /** But it remembers so many stages however long they are, or else chance would decide. */
  private static final double MIN_STAGES = 20;

  /**
   * A node without tasks is forgotten this many times more slowly. Most are as slow when they come
   * back, and then hold up a whole pass.
   */
  private static final double ABSENT_MEMORY_FACTOR = 16;

  /** Shorter tasks tell more of the scheduler than of the node. */
  private static final double MIN_TASK_MILLIS = 20;

  /** No single stage counts for more. */
  private static final double MAX_RATIO = 8;

  /** A slow node keeps a shard, so that its recovery shows. A starved one is dropped instead. */
  private static final double MAX_COST = 3.5;

  /**
   * A node that had to leave a stage counts as this many times slower than before. A usual one then
   * misses only a pass or two, since its partners have to run its shards.
   */
  private static final double STARVED_FACTOR = 2.6;

  /** The first few stages are not yet taken at their word. */
  private static final double MIN_WEIGHT = 0.5;

  /** As {@link #MEMORY_MILLIS}, for the present pace: about one long stage. */
  private static final double PRESENT_MILLIS = 500;

  private final Map<String, Double> excess = new HashMap<>();

  /** It has no limit, so it shows at once how slow a node has turned. */
  private final Map<String, Double> present = new HashMap<>();

  private double weight;

  /** It calls {@code runnerOfShard} without this lock, since that may take another. */
  public void record(TaskTimes stage, IntFunction<String> runnerOfShard) {
    Map<String, Double> byNode =
        stage.tasks().stream()
            .collect(
                groupingBy(
                    task -> runnerOfShard.apply(task.shard()),
                    collectingAndThen(toList(), NodeSpeeds::millisOfUsualTask)));
    double usual = byNode.isEmpty() ? 0 : Quantiles.median().compute(byNode.values());
    if (usual >= MIN_TASK_MILLIS) {
      add(byNode, usual);
    }
  }

  private synchronized void add(Map<String, Double> byNode, double usual) {
    double kept = Math.exp(-Math.min(usual / MEMORY_MILLIS, 1 / MIN_STAGES));
    double keptIfAbsent = Math.pow(kept, 1 / ABSENT_MEMORY_FACTOR);
    double weightOfPast = kept * Math.max(weight, MIN_WEIGHT);
    weight = weight * kept + 1 - kept;
    double past = weightOfPast / Math.max(weight, MIN_WEIGHT);
    double news = (1 - kept) / Math.max(weight, MIN_WEIGHT);
    excess.replaceAll((node, before) -> before * (byNode.containsKey(node) ? past : keptIfAbsent));
    byNode.forEach(
        (node, millis) ->
            excess.merge(node, news * (Math.min(MAX_RATIO, millis / usual) - 1), Double::sum));
    double stale = Math.exp(-usual / PRESENT_MILLIS);
    present.keySet().retainAll(byNode.keySet());
    byNode.forEach(
        (node, millis) -> present.put(node, stale * current(node) + (1 - stale) * millis / usual));
  }

  /** The node is this much slower in a stage that has yet to end. */
  public synchronized void recordLate(String node, double ratio) {
    present.put(node, Math.max(current(node), ratio));
  }

  /** Its slowness in the last stages, or over a day if it has had no part in those. */
  public synchronized double current(String node) {
    return present.getOrDefault(node, slowness(node));
  }

  /**
   * The median task's CPU time, at the share of the core that all had. So a heavy shard does not
   * count against its node, but a burst of other work that hits one task does.
   */
  private static double millisOfUsualTask(List<TaskTimes.Task> tasks) {
    List<Long> cpu = tasks.stream().map(task -> Math.max(1, task.cpuMillis())).toList();
    return Quantiles.median().compute(cpu)
        * tasks.stream().mapToLong(TaskTimes.Task::millis).sum()
        / cpu.stream().mapToLong(Long::longValue).sum();
  }

  /** The node was so slow that it had to leave a stage, whose times therefore do not show that. */
  public synchronized void recordStarved(String node) {
    double ratio = Math.min(MAX_RATIO, STARVED_FACTOR * Math.max(1, slowness(node)));
    excess.put(node, ratio - 1);
  }

  /** It is 1 for a usual node, and for one that is not known. */
  public synchronized double slowness(String node) {
    return 1 + excess.getOrDefault(node, 0.0);
  }

  /** The same, but a node that is not known is taken to be as slow as a predecessor has found. */
  public synchronized double slownessOrAdopt(String node, double found) {
    if (found != 1 && excess.putIfAbsent(node, found - 1) == null) {
      weight = Math.max(weight, MIN_WEIGHT);
    }
    return slowness(node);
  }

  /** What a shard costs on this node. */
  public double cost(String node) {
    return Math.min(MAX_COST, slowness(node));
  }
}
