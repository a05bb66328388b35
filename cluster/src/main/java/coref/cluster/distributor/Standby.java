package coref.cluster.distributor;

import coref.cluster.node.Niceness;
import coref.cluster.node.NodeConfig;
import coref.cluster.placement.ShardServers;
import coref.cluster.shifts.SparkDriver;
import coref.cluster.storage.ClusterStorage;
import coref.cluster.zookeeper.Membership;
import java.io.IOException;
import org.apache.curator.framework.CuratorFramework;

/** All of a term that can be made ready before the election. On a busy core it takes 20 s. */
record Standby(
    SparkDriver driver, ClusterStorage storage, Membership members, ShardServers servers) {

  static Standby prepare(NodeConfig node, CuratorFramework curator, Candidate.Connector servers)
      throws IOException {
    // Compiling Spark would otherwise take the core from this node's executor, for minutes.
    Niceness.DISTRIBUTOR.applyToCompiler();
    ClusterStorage storage = ClusterStorage.open(node, curator);
    Membership members = new Membership(curator);
    return new Standby(
        Driver.usesShifts(node) ? new SparkDriver(node) : null,
        storage,
        members,
        servers.connect(members));
  }
}
