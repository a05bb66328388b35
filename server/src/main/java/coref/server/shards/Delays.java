package coref.server.shards;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * How long each node has lately taken to answer. A node is slow while it computes, and most of all
 * when the others are idle because they wait for it. What is known fades, so that a node that was
 * slow is soon tried again.
 */
final class Delays {
  /** What a message costs at any node. Differences that are much smaller decide nothing. */
  private static final double LEAST_NANOS = (double) Duration.ofMillis(2).toNanos();

  private static final double FADING_NANOS = (double) Duration.ofMillis(500).toNanos();
  private static final double WEIGHT_OF_THE_NEWEST = 0.2;

  private record Mean(double nanos, long at) {}

  private final Map<String, Mean> means = new HashMap<>();

  void answered(String node, long asked, long now) {
    double mean = meanOf(node, now);
    means.put(node, new Mean(mean + WEIGHT_OF_THE_NEWEST * (now - asked - mean), now));
  }

  /** What it costs to ask the node, for comparing it with others. */
  double cost(String node, long now) {
    return LEAST_NANOS + meanOf(node, now);
  }

  private double meanOf(String node, long now) {
    Mean mean = means.get(node);
    return mean == null ? 0 : mean.nanos * Math.exp((mean.at - now) / FADING_NANOS);
  }
}
