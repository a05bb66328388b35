package coref.node.voter;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Maps;
import coref.config.NodeAddress;
import coref.coordination.zookeeper.ClusterMember;
import coref.coordination.zookeeper.ClusterMembers;
import coref.coordination.zookeeper.FailureDetector;
import coref.coordination.zookeeper.LiveZnode;
import coref.coordination.zookeeper.ZooKeeperClients;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.ZooKeeper;

/** What ZooKeeper's leader has seen of the nodes, for its {@link VoterChoice}. Not thread-safe. */
final class VoterCandidates {
  /** A machine that keeps rebooting should not take a vote each time. */
  private static final Duration STEADY_AFTER = Duration.ofMinutes(2);

  private static final Duration FAILED_FOR = Duration.ofHours(1);

  /** A quick restart with another size need not show among the members. */
  private static final Duration REREAD_AFTER = Duration.ofMinutes(1);

  private final List<NodeAddress> seeds;
  private final FailureDetector<NodeAddress> steady = new FailureDetector<>(STEADY_AFTER);
  private final Set<NodeAddress> failed =
      Collections.newSetFromMap(
          Caffeine.newBuilder().expireAfterWrite(FAILED_FOR).<NodeAddress, Boolean>build().asMap());
  private ClusterMembers ranked;
  private long rankedNanos;
  private Map<NodeAddress, VoterChoice.Rank> ranks;

  VoterCandidates(List<NodeAddress> seeds) {
    this.seeds = seeds;
  }

  /** For when this voter does not lead, and so does not watch. */
  void reset() {
    steady.reset();
  }

  void noteFailed(Set<NodeAddress> voters) {
    failed.addAll(voters);
  }

  /** To be called every few seconds. */
  VoterChoice choice(CuratorFramework curator, ClusterMembers members) throws IOException {
    if (!members.equals(ranked) || System.nanoTime() - rankedNanos > REREAD_AFTER.toNanos()) {
      ZooKeeper session = ZooKeeperClients.call(curator.getZookeeperClient()::getZooKeeper);
      ranks =
          Map.copyOf(
              Maps.transformEntries(
                  LiveZnode.readAll(session, members.all()),
                  (node, it) ->
                      VoterChoice.Rank.of(it.cores(), it.memoryMb(), seeds.contains(node))));
      ranked = members;
      rankedNanos = System.nanoTime();
    }
    List<NodeAddress> available = members.available().stream().map(ClusterMember::address).toList();
    return new VoterChoice(members.zones(), ranks, steady.timedOut(available), Set.copyOf(failed));
  }
}
