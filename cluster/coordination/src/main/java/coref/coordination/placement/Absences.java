package coref.coordination.placement;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Comparators;
import coref.config.NodeAddress;
import coref.coordination.zookeeper.ClusterMember;
import coref.coordination.zookeeper.ClusterMembers;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * The nodes that are down and keep their shards for now. The more a node holds, the longer it is
 * waited for, since copying that elsewhere takes minutes, slows the epochs and fills the disks.
 */
final class Absences {
  private static final Duration GRACE_PER_GIB = Duration.ofSeconds(30);
  private static final Duration MAX_GRACE_BY_SIZE = Duration.ofMinutes(5);

  private record Absence(ClusterMember node, long since) {}

  private final Duration minGrace;
  private final LongSupplier nanoTime;
  private final Map<String, Absence> absences = new TreeMap<>();

  Absences(Duration minGrace, LongSupplier nanoTime) {
    this.minGrace = minGrace;
    this.nanoTime = nanoTime;
  }

  Duration grace(long bytesPerNode) {
    Duration bySize =
        Comparators.min(GRACE_PER_GIB.multipliedBy(bytesPerNode >> 30), MAX_GRACE_BY_SIZE);
    return Comparators.max(minGrace, bySize);
  }

  /**
   * Those of the planned nodes that have been down for less than the grace. That may outlast their
   * membership. A node that is drained or replaced is not waited for.
   */
  List<ClusterMember> awaited(ClusterMembers now, Set<String> planned, Duration grace) {
    long time = nanoTime.getAsLong();
    for (ClusterMember member : now.all()) {
      if (member.live() || member.draining()) {
        absences.remove(member.id());
      } else {
        absences.putIfAbsent(member.id(), new Absence(member, time));
      }
    }
    absences.keySet().retainAll(planned);
    Set<NodeAddress> taken = now.available().stream().map(ClusterMember::address).collect(toSet());
    return absences.values().stream()
        .filter(it -> time - it.since < grace.toNanos() && !taken.contains(it.node.address()))
        .map(Absence::node)
        .toList();
  }
}
