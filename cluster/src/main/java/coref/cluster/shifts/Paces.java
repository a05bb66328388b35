package coref.cluster.shifts;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * How long each node takes for a shard, as a multiple of what a typical node takes. Every stage
 * waits for its slowest node, so one that is twice as slow should run half as many shards.
 *
 * <p>Stages count by their length, and fade with the work that follows. So a node that has lost all
 * its shards drifts back towards 1, and is tried again with one. That also warms up a new JVM.
 */
final class Paces {
  /** In a typical shard's time. Evidence fades to a third over this much. */
  private static final double MEMORY_NANOS = Duration.ofSeconds(3).toNanos();

  /** Every node is taken to have been typical for this long, so that short stages say little. */
  private static final double PRIOR_NANOS = Duration.ofMillis(150).toNanos();

  /**
   * A shard that moves has to fetch its writes and read its files, so small changes are ignored.
   */
  private static final double LEAST_CHANGE = 1.2;

  /** A node that is this much slower than its pace, twice in a row, is no longer what it was. */
  private static final double SURPRISE = 2.5;

  /** One short stage can make a node seem any number of times slower. */
  private static final double SLOWEST = 20;

  private static final class Evidence {
    double taken;
    double typical;
    double pace = 1;
    boolean surprised;

    double estimate() {
      return (taken + PRIOR_NANOS) / (typical + PRIOR_NANOS);
    }

    void add(double nanos, double typicalNanos) {
      if (nanos > PRIOR_NANOS) {
        boolean again = surprised;
        surprised = nanos > SURPRISE * pace * typicalNanos;
        if (surprised && again) {
          // Little is kept, so that it is soon tried again.
          typical = Math.min(typical, 2 * PRIOR_NANOS);
          taken = typical * Math.min(nanos / typicalNanos, SLOWEST);
        }
      }
      taken += nanos;
      typical += typicalNanos;
    }
  }

  private final Map<String, Evidence> nodes = new HashMap<>();

  /** Takes note of a stage: for each node that took part, its nanoseconds for an ordinary shard. */
  void observe(Map<String, Double> nanos) {
    double[] sorted = nanos.values().stream().mapToDouble(n -> n).sorted().toArray();
    double typical = Math.max(1, sorted[(sorted.length - 1) / 2]);
    double fade = Math.exp(-typical / MEMORY_NANOS);
    nanos.keySet().forEach(node -> nodes.computeIfAbsent(node, any -> new Evidence()));
    nodes.forEach(
        (node, evidence) -> {
          evidence.taken *= fade;
          evidence.typical *= fade;
          if (nanos.containsKey(node)) {
            evidence.add(nanos.get(node), typical);
          }
          double pace = evidence.estimate();
          if (Math.max(pace / evidence.pace, evidence.pace / pace) > LEAST_CHANGE) {
            evidence.pace = pace;
          }
        });
  }

  /** As if it had just been found ten times slower than the others. */
  void expectSlow(String node) {
    Evidence evidence = new Evidence();
    evidence.add(20 * PRIOR_NANOS, 2 * PRIOR_NANOS);
    evidence.pace = evidence.estimate();
    nodes.put(node, evidence);
  }

  double of(String node) {
    Evidence evidence = nodes.get(node);
    return evidence == null ? 1 : evidence.pace;
  }
}
