package coref.cluster.spark;

import coref.spark.CompletedStage;
import coref.spark.TaskReport;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * The nodes that took at least twice the usual time for their tasks in the last epoch. Speculation
 * rescues one stage at a time, and each rescue costs a second or more. So the next epoch prefers
 * other holders for some of such a node's shards.
 */
final class SlowNodes {
  private static final double MIN_SLOWDOWN = 2;

  /** Added to both sides of the ratio, so that a tiny epoch says little. */
  private static final double PRIOR_NANOS = Duration.ofMillis(500).toNanos();

  private volatile Map<String, Double> slowdowns = Map.of();

  /** A node that had no tasks is taken to be half as slow as before, and so is tried again. */
  void observe(List<CompletedStage> epoch, UnaryOperator<String> nodeOfExecutor) {
    Map<String, Double> taken = new HashMap<>();
    Map<String, Double> usual = new HashMap<>();
    for (CompletedStage stage : epoch) {
      Map<String, LongSummaryStatistics> byNode = new HashMap<>();
      for (TaskReport task : stage.tasks()) {
        byNode
            .computeIfAbsent(
                nodeOfExecutor.apply(task.executor()), any -> new LongSummaryStatistics())
            .accept(task.stageNanos() + task.exchangeNanos());
      }
      double[] sorted =
          byNode.values().stream().mapToDouble(SlowNodes::ordinary).sorted().toArray();
      byNode.forEach(
          (node, tasks) -> {
            taken.merge(node, ordinary(tasks), Double::sum);
            usual.merge(node, sorted[(sorted.length - 1) / 2], Double::sum);
          });
    }
    Map<String, Double> next = new TreeMap<>();
    slowdowns.forEach((node, before) -> next.put(node, before / 2));
    taken.forEach(
        (node, nanos) -> next.put(node, (nanos + PRIOR_NANOS) / (usual.get(node) + PRIOR_NANOS)));
    next.values().removeIf(slowdown -> slowdown < MIN_SLOWDOWN);
    slowdowns = next;
  }

  /** The mean of all but the slowest task, since a heavy shard is slow anywhere. */
  private static double ordinary(LongSummaryStatistics tasks) {
    return tasks.getCount() == 1
        ? tasks.getSum()
        : (tasks.getSum() - tasks.getMax()) / (tasks.getCount() - 1.0);
  }

  /** As if it had just been found slow. */
  void expect(String node) {
    slowdowns = Map.of(node, 2 * MIN_SLOWDOWN);
  }

  double slowdown(String node) {
    return slowdowns.getOrDefault(node, 1.0);
  }

  List<String> nodes() {
    return List.copyOf(slowdowns.keySet());
  }
}
