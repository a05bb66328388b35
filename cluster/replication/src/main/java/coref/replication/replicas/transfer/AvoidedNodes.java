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

  AvoidedNodes(ReplicaNetwork network) {
    this.network = network;
  }

  void add(NodeAddress node) {
    failedAt.put(node, network.now());
  }

  boolean contains(NodeAddress node) {
    Long since = failedAt.get(node);
    return since != null && !network.hasPassed(DURATION, since);
  }
}
