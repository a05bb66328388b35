package coref.replication.storage;

import coref.config.NodeConfig;
import coref.coordination.placement.PlacementController.PlannedServers;
import coref.coordination.process.ChildSpec;
import coref.coordination.process.JvmOptions;
import coref.coordination.zookeeper.ClusterMember;
import coref.coordination.zookeeper.ClusterMembers;
import coref.coordination.zookeeper.MembershipCache;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.inference.schema.ResolutionState;
import coref.node.NodeSupervisor;
import coref.replication.replicas.store.ReplicaStore;
import coref.replication.replicas.store.ServingPlan;
import coref.store.BlobStore;
import coref.store.log.Cut;
import coref.store.snapshot.EpochReport;
import coref.store.snapshot.Manifest;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.recipes.leader.LeaderLatch;

/**
 * Stands in for the distributor in a cluster that only stores. It leads the replica store, and
 * builds no epochs.
 */
final class ReplicaLeaderMain {
  /** Said to be published, and later than that of any test's blob. */
  static final long EPOCH = 1_000_000;

  private ReplicaLeaderMain() {}

  /** The process of a node that stands for that post. */
  static final class Node {
    private Node() {}

    public static void main(String[] args) throws Exception {
      Path settings = Path.of(args[0]);
      ChildSpec leader =
          ChildSpec.everywhere(
              "replica-leader", ReplicaLeaderMain.class, 96, JvmOptions.QUICK_COMPILER_ONLY);
      NodeSupervisor.run(NodeConfig.read(settings), Optional.of(settings), node -> List.of(leader));
    }
  }

  public static void main(String[] args) throws Exception {
    NodeConfig node = NodeConfig.load(Path.of(args[0]));
    CuratorFramework curator = ZooKeeperClients.connect(node);
    curator.blockUntilConnected();
    MembershipCache members = new MembershipCache(curator);
    LeaderLatch latch = new LeaderLatch(curator, "/test/replica-leaders");
    latch.start();
    latch.await();

    ReplicaStore store = new ReplicaStore(node, curator, new LazyLedgerClient(node, curator)::get);
    var leader = store.lead(latch.getOurPath(), EPOCH, Set.of(), () -> servingPlan(members.get()));
    nameNoSegments(store.blobs());
    while (latch.hasLeadership() && leader.isAlive()) {
      Thread.sleep(100);
    }
    Runtime.getRuntime().halt(1);
  }

  /** Two shards that nobody serves. */
  static ServingPlan servingPlan(ClusterMembers members) {
    List<String> ids = members.available().stream().map(ClusterMember::id).toList();
    return new ServingPlan(
        members, new PlannedServers(List.of(List.of(), List.of()), Set.copyOf(ids)));
  }

  static void nameNoSegments(BlobStore leading) {
    Manifest empty =
        new Manifest(
            EPOCH,
            0,
            Cut.EMPTY,
            ResolutionState.EMPTY,
            List.of(List.of(), List.of()),
            EpochReport.NONE);
    leading.catalogue().update(empty, Stream.empty(), -1);
  }
}
