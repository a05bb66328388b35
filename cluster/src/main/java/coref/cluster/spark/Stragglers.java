package coref.cluster.spark;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the nodes that hold up stage after stage, and rests them for a while. Speculation rescues
 * one stage, at a price of a second or more, and an epoch has twenty.
 *
 * <p>A heavy shard is slow anywhere, so a node is late only if all of its tasks were.
 */
final class Stragglers {
  private static final Logger LOG = LoggerFactory.getLogger(Stragglers.class);

  private static final int LATE_FACTOR = 3;

  /** Below this, lateness is noise and costs little. */
  private static final Duration LATE_MARGIN = Duration.ofMillis(100);

  private static final int STRIKES = 3;
  private static final Duration REST = Duration.ofSeconds(60);

  private final LongSupplier nanoTime;
  private final Map<String, Integer> strikes = new HashMap<>();
  private final Map<String, Long> restingSince = new HashMap<>();

  Stragglers(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
  }

  /** Takes note of a stage: for each shard, the nodes that it was given to and how it went. */
  synchronized void observe(List<List<String>> assignment, List<Outcome> outcomes) {
    long[] sorted = outcomes.stream().mapToLong(Outcome::nanos).sorted().toArray();
    long limit = LATE_FACTOR * sorted[sorted.length / 2];
    Map<String, Long> quickest = new HashMap<>();
    for (int shard = 0; shard < assignment.size(); shard++) {
      String runner = assignment.get(shard).get(0);
      Outcome outcome = outcomes.get(shard);
      boolean overtaken = !outcome.node().equals(runner);
      quickest.merge(runner, overtaken ? Long.MAX_VALUE : outcome.nanos(), Math::min);
    }
    quickest.forEach(
        (node, nanos) -> {
          if (nanos > limit + LATE_MARGIN.toNanos()) {
            strike(node);
          } else if (limit > LATE_MARGIN.toNanos()) {
            // Only a stage with real work in it shows that a node is well.
            strikes.remove(node);
          }
        });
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
