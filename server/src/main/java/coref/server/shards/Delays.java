package coref.server.shards;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * How long nodes have lately taken to answer, in nanoseconds. A node is slow while it computes, and
 * stands out when the others are idle because they wait for it. What is known fades, so that a node
 * that was slow is soon tried again.
 */
final class Delays {
  private static final double LEAST_COST = (double) Duration.ofMillis(1).toNanos();
  private static final double FADING = (double) Duration.ofMillis(500).toNanos();

  private static final class Mean {
    private final double weightOfTheNewest;
    private double nanos;
    private long at;

    Mean(double weightOfTheNewest) {
      this.weightOfTheNewest = weightOfTheNewest;
    }

    void add(long delay, long now) {
      nanos = (1 - weightOfTheNewest) * at(now) + weightOfTheNewest * (double) delay;
      at = now;
    }

    double at(long now) {
      return nanos == 0 ? 0 : nanos * Math.exp((double) (at - now) / FADING);
    }
  }

  private final Mean ofAll = new Mean(0.02);
  private final Map<String, Mean> ofEach = new HashMap<>();

  void answered(String node, long asked, long now) {
    ofAll.add(now - asked, now);
    meanOf(node).add(now - asked, now);
  }

  long usual(long now) {
    return (long) ofAll.at(now);
  }

  /** What it costs to ask the node. A difference counts for less when all nodes are slow. */
  double cost(String node, long now) {
    return LEAST_COST + ofAll.at(now) + meanOf(node).at(now);
  }

  private Mean meanOf(String node) {
    return ofEach.computeIfAbsent(node, first -> new Mean(0.2));
  }
}
