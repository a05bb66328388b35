package coref.cluster.spark;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the nodes that hold up stage after stage, and rests them for a while. Speculation rescues
 * one stage, at a price of a second or more, and an epoch has twenty.
 *
 * <p>A heavy shard is slow anywhere, so a node is judged without its slowest task. So is every JVM
 * that has just started, and only work cures that.
 */
final class Stragglers {
  private static final Logger LOG = LoggerFactory.getLogger(Stragglers.class);

  private static final double LATE_FACTOR = 2.5;

  /** Below this, lateness is noise and costs little. */
  private static final long NOISE_NANOS = Duration.ofMillis(30).toNanos();

  /** About one epoch. */
  private static final int WARM_UP_STAGES = 40;

  private static final int STRIKES = 3;
  private static final Duration REST = Duration.ofSeconds(60);

  private final LongSupplier nanoTime;
  private final Map<String, Integer> strikes = new HashMap<>();
  private final Map<String, Integer> coldFor = new HashMap<>();
  private final Map<String, Long> restingSince = new HashMap<>();

  Stragglers(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
  }

  /** Takes note of a node's new executor. */
  synchronized void started(String node) {
    coldFor.put(node, WARM_UP_STAGES);
  }

  /** Takes note of a stage: for each shard, the node that it was given to and how it went. */
  synchronized void observe(List<String> runners, List<Outcome> outcomes) {
    long[] sorted = outcomes.stream().mapToLong(Outcome::nanos).sorted().toArray();
    double limit = LATE_FACTOR * sorted[sorted.length / 2];
    Map<String, LongSummaryStatistics> tasksOf = new HashMap<>();
    for (int shard = 0; shard < runners.size(); shard++) {
      String runner = runners.get(shard);
      Outcome outcome = outcomes.get(shard);
      // Another node gets a task only after it has waited, or run, for a long time.
      long nanos =
          outcome.node().equals(runner) ? outcome.nanos() : 2 * (long) (limit + NOISE_NANOS);
      tasksOf.computeIfAbsent(runner, node -> new LongSummaryStatistics()).accept(nanos);
    }
    tasksOf
        .keySet()
        .removeIf(
            node ->
                coldFor.computeIfPresent(node, (n, left) -> left > 0 ? left - 1 : null) != null);
    tasksOf.forEach(
        (node, tasks) -> {
          if (meanWithoutSlowest(tasks) > limit + NOISE_NANOS) {
            strike(node);
          } else if (limit > NOISE_NANOS) {
            // Only a stage with real work in it shows that a node is well.
            strikes.computeIfPresent(node, (n, count) -> count > 1 ? count - 1 : null);
          }
        });
  }

  private static double meanWithoutSlowest(LongSummaryStatistics tasks) {
    return tasks.getCount() == 1
        ? tasks.getSum()
        : (tasks.getSum() - tasks.getMax()) / (tasks.getCount() - 1.0);
  }

  private void strike(String node) {
    if (strikes.merge(node, 1, Integer::sum) >= STRIKES) {
      LOG.warn("{} is slow: its shards' second nodes take over for {} s", node, REST.toSeconds());
      strikes.remove(node);
      restingSince.put(node, nanoTime.getAsLong());
    }
  }

  synchronized Set<String> slow() {
    restingSince.values().removeIf(since -> nanoTime.getAsLong() - since > REST.toNanos());
    return Set.copyOf(restingSince.keySet());
  }
}
