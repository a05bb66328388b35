package coref.cluster.election;

import coref.cluster.config.NodeConfig;
import coref.cluster.placement.SegmentLoadClient;
import coref.cluster.storage.ClusterStorage;
import coref.cluster.zookeeper.MembershipCache;
import java.io.IOException;
import org.apache.curator.framework.CuratorFramework;

/**
 * All of a term that can be made ready before the election. Spark's driver cannot: the master might
 * give it the executors that the leader needs.
 */
record StandbyDistributor(
    ClusterStorage storage, MembershipCache members, SegmentLoadClient servers) {

  static StandbyDistributor prepare(
      NodeConfig node, CuratorFramework curator, DistributorCandidate.ShardServerConnector servers)
      throws IOException {
    ClusterStorage storage = ClusterStorage.open(node, curator);
    MembershipCache members = new MembershipCache(curator);
    return new StandbyDistributor(storage, members, servers.connect(members));
  }
}
