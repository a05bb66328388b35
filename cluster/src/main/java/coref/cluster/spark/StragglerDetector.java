package coref.cluster.spark;

import coref.spark.TaskReport;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;

/**
 * The nodes that tasks should not prefer. Speculation rescues one stage at a time, and each rescue
 * costs seconds. So a node that straggles in two stages in a row is avoided for a minute.
 */
final class StragglerDetector {
  private static final int STAGES_IN_A_ROW = 2;
  private static final Duration EXCLUSION_TIME = Duration.ofMinutes(1);

  /** A straggler takes this many times the usual time for a task, and the margin on top. */
  private static final int MIN_SLOWDOWN = 3;

  private static final Duration MARGIN = Duration.ofMillis(500);

  /** Beyond one node in so many, their shards would overload the rest. */
  private static final int NODES_PER_AVOIDED = 4;

  private final LongSupplier nanoTime;
  private final Map<String, Integer> lateInARow = new HashMap<>();
  private final Map<String, Long> avoidedSince = new TreeMap<>();

  StragglerDetector(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
  }

  /**
   * Takes note of a stage.
   *
   * @param runners the nodes that its tasks preferred. One that finished none was overtaken
   */
  synchronized void observe(
      Set<String> runners, List<TaskReport> tasks, UnaryOperator<String> nodeOfExecutor) {
    Map<String, LongSummaryStatistics> byNode = new HashMap<>();
    for (TaskReport task : tasks) {
      byNode
          .computeIfAbsent(
              nodeOfExecutor.apply(task.executor()), any -> new LongSummaryStatistics())
          .accept(task.stageNanos() + task.exchangeNanos());
    }
    double[] sorted =
        byNode.values().stream().mapToDouble(StragglerDetector::typicalTime).sorted().toArray();
    double limit = MIN_SLOWDOWN * sorted[(sorted.length - 1) / 2] + MARGIN.toNanos();
    for (String node : runners) {
      if (byNode.containsKey(node) && typicalTime(byNode.get(node)) < limit) {
        lateInARow.remove(node);
      } else if (lateInARow.merge(node, 1, Integer::sum) >= STAGES_IN_A_ROW
          && nodes().size() < Math.max(1, runners.size() / NODES_PER_AVOIDED)) {
        lateInARow.remove(node);
        avoidedSince.put(node, nanoTime.getAsLong());
      }
    }
  }

  /** The mean of all but the slowest task, since a heavy shard is slow anywhere. */
  private static double typicalTime(LongSummaryStatistics tasks) {
    return tasks.getCount() == 1
        ? tasks.getSum()
        : (tasks.getSum() - tasks.getMax()) / (tasks.getCount() - 1.0);
  }

  synchronized List<String> nodes() {
    avoidedSince
        .values()
        .removeIf(since -> nanoTime.getAsLong() - since > EXCLUSION_TIME.toNanos());
    return List.copyOf(avoidedSince.keySet());
  }
}
