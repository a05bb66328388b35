package coref.cluster.election;

import coref.cluster.config.NodeConfig;
import coref.cluster.placement.ShardServers;
import coref.cluster.storage.ClusterStorage;
import coref.cluster.zookeeper.Membership;
import java.io.IOException;
import org.apache.curator.framework.CuratorFramework;

/**
 * All of a term that can be made ready before the election. Spark's driver cannot: the master might
 * give it the executors that the leader needs.
 */
record Standby(ClusterStorage storage, Membership members, ShardServers servers) {

  static Standby prepare(NodeConfig node, CuratorFramework curator, Candidate.Connector servers)
      throws IOException {
    ClusterStorage storage = ClusterStorage.open(node, curator);
    Membership members = new Membership(curator);
    return new Standby(storage, members, servers.connect(members));
  }
}
