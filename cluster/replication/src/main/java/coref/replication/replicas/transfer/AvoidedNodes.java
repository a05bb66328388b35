package coref.replication.replicas.transfer;

import coref.config.NodeAddress;
import coref.replication.replicas.ReplicaNetwork;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The nodes that have lately failed or been slow. They are asked last. Thread-safe. */
final class AvoidedNodes {
  private static final Duration DURATION = Duration.ofSeconds(15);

  private final ReplicaNetwork network;
  private final Map<NodeAddress, Long> failedAt = new ConcurrentHashMap<>();
  private final Map<NodeAddress, Long> dueAt = new ConcurrentHashMap<>();

  AvoidedNodes(ReplicaNetwork network) {
    this.network = network;
  }

  void add(NodeAddress node) {
    failedAt.put(node, network.now());
  }

  /** For a node with a call that nobody waits for any more. */
  void addUnlessItAnswersWithin(Duration time, NodeAddress node) {
    dueAt.merge(
        node,
        network.now() + time.toNanos(),
        (earlier, later) -> network.hasPassed(DURATION, earlier) ? later : earlier);
  }

  /** A node that was too late stays avoided. */
  void onCallEnded(NodeAddress node) {
    dueAt.computeIfPresent(node, (same, due) -> isRecent(due) ? due : null);
  }

  boolean contains(NodeAddress node) {
    return isRecent(failedAt.get(node)) || isRecent(dueAt.get(node));
  }

  private boolean isRecent(Long time) {
    return time != null
        && network.hasPassed(Duration.ZERO, time)
        && !network.hasPassed(DURATION, time);
  }
}
