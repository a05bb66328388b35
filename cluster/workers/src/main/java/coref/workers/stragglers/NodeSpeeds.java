package coref.workers.stragglers;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.math.Quantiles;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * How long each node has lately taken for a task, against the cluster's median. A node is judged by
 * its median task, so one heavy shard does not make it look slow. Thread-safe. See
 * journal/stragglers.md.
 */
public final class NodeSpeeds {
  /** A stage counts by its median task's time, and fades over so much of that time: about a day. */
  private static final double MEMORY_MILLIS = 3000;

  /** But it remembers so many stages however long they are, or else chance would decide. */
  private static final double MIN_STAGES = 20;

  /** A node without tasks is forgotten this many times more slowly, since nothing speaks for it. */
  private static final double ABSENT_MEMORY_FACTOR = 4;

  /** Shorter tasks tell more of the scheduler than of the node. */
  private static final double MIN_TASK_MILLIS = 20;

  /** Some of any difference is chance, and a node that gets a shard more may then be the last. */
  private static final double TRUST = 0.8;

  /** A slow node keeps a shard, so that its recovery shows. A starved one is dropped instead. */
  private static final double MAX_RATIO = 4;

  /** The first few stages are not yet taken at their word. */
  private static final double MIN_WEIGHT = 0.5;

  private final Map<String, Double> excess = new HashMap<>();
  private double weight;

  public synchronized void record(TaskTimes stage, IntFunction<String> runnerOfShard) {
    double usual = stage.tasks().isEmpty() ? 0 : median(stage.tasks());
    if (usual < MIN_TASK_MILLIS) {
      return;
    }
    double kept = Math.exp(-Math.min(usual / MEMORY_MILLIS, 1 / MIN_STAGES));
    double keptIfAbsent = Math.pow(kept, 1 / ABSENT_MEMORY_FACTOR);
    Map<String, List<TaskTimes.Task>> byNode =
        stage.tasks().stream().collect(groupingBy(task -> runnerOfShard.apply(task.shard())));
    weight = weight * kept + 1 - kept;
    excess.replaceAll((node, before) -> before * (byNode.containsKey(node) ? kept : keptIfAbsent));
    byNode.forEach(
        (node, tasks) -> {
          double ratio = Math.min(MAX_RATIO, median(tasks) / usual);
          excess.merge(node, (1 - kept) * (ratio - 1), Double::sum);
        });
  }

  /** The node was so slow that it had to leave a stage, whose times therefore do not show that. */
  public synchronized void recordStarved(String node) {
    excess.put(node, (MAX_RATIO - 1) * Math.max(weight, MIN_WEIGHT));
  }

  /** What a shard costs on this node. It is 1 on a usual node, and on one that is not known. */
  public synchronized double cost(String node) {
    return 1 + TRUST * excess.getOrDefault(node, 0.0) / Math.max(weight, MIN_WEIGHT);
  }

  private static double median(List<TaskTimes.Task> tasks) {
    return Quantiles.median().compute(tasks.stream().map(TaskTimes.Task::millis).toList());
  }
}
