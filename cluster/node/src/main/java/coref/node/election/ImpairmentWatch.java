package coref.node.election;

import static coref.config.NodeConfig.REPLICATION_FACTOR;

import coref.config.NodeAddress;
import coref.coordination.health.ImpairedNodes;
import coref.coordination.health.Impairment;
import coref.coordination.process.DiskProbe;
import coref.coordination.zookeeper.ClusterMember;
import coref.coordination.zookeeper.ClusterMembers;
import coref.coordination.zookeeper.DownServers;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/** What the distributor makes of the nodes' reports of a slow link or disk. Thread-safe. */
final class ImpairmentWatch {
  /** Every node reads a new plan of the replicas, so a disk that stalls once does not change it. */
  private static final Duration MIN_TIME_FOR_FILES = Duration.ofSeconds(1);

  /** Nodes that share a disk each report it with their next probe, and then none is to blame. */
  private static final Duration MIN_TIME_FOR_OWN_DISK = DiskProbe.INTERVAL.plusMillis(500);

  private final NodeAddress self;
  private final LongSupplier nanoTime;
  private Map<NodeAddress, Long> avoidedSince = Map.of();
  private Map<NodeAddress, Impairment> avoided = Map.of();
  private boolean shouldMakeWay;

  ImpairmentWatch(NodeAddress self, LongSupplier nanoTime) {
    this.self = self;
    this.nanoTime = nanoTime;
  }

  synchronized void update(ImpairedNodes reports, ClusterMembers members) {
    ImpairedNodes few = reports.ifFewOf(members.available().size());
    Map<NodeAddress, Long> next = new HashMap<>();
    for (NodeAddress node : few.all().keySet()) {
      next.put(node, avoidedSince.getOrDefault(node, nanoTime.getAsLong()));
    }
    avoidedSince = next;
    avoided = few.all();
    shouldMakeWay = few.shouldMakeWay(self, members.voters());
  }

  synchronized Map<NodeAddress, Impairment> avoided() {
    return avoided;
  }

  /**
   * The members, with those that should get no new files as if they were down.
   *
   * @param heard the same, without a node that is known to be silent
   */
  synchronized ClusterMembers asOwners(ClusterMembers members, ClusterMembers heard) {
    Set<String> down =
        members.available().stream()
            .filter(
                it -> hasLasted(it.address(), MIN_TIME_FOR_FILES) || heard.get(it.id()).isEmpty())
            .map(ClusterMember::id)
            .collect(Collectors.toSet());
    // Every file needs three nodes.
    return down.isEmpty() || members.available().size() - down.size() < REPLICATION_FACTOR
        ? members
        : DownServers.asHolders(members, down);
  }

  /**
   * @param workAtStake what a successor would have to do again
   */
  synchronized Optional<String> reasonToMakeWay(Duration workAtStake) {
    boolean proven =
        avoided.get(self) != Impairment.HUNG_DISK || hasLasted(self, MIN_TIME_FOR_OWN_DISK);
    return shouldMakeWay && proven && hasLasted(self, workAtStake)
        ? Optional.of("This node is impaired: " + avoided.get(self).description)
        : Optional.empty();
  }

  private boolean hasLasted(NodeAddress node, Duration time) {
    Long since = avoidedSince.get(node);
    return since != null && nanoTime.getAsLong() - since >= time.toNanos();
  }
}
