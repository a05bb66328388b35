package coref.node.election;

import coref.common.ThreadPools;
import coref.config.NodeConfig;
import coref.coordination.placement.SegmentLoadClient;
import coref.coordination.zookeeper.MembershipCache;
import coref.replication.storage.ClusterStorage;
import coref.store.snapshot.Manifest;
import coref.store.worker.BlobModelStore;
import coref.workers.WorkerConnections;
import java.io.IOException;
import org.apache.curator.framework.CuratorFramework;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** All of a term that can be made ready before the election. */
record StandbyDistributor(
    ClusterStorage storage,
    MembershipCache members,
    SegmentLoadClient servers,
    WorkerConnections workers) {
  private static final Logger LOG = LoggerFactory.getLogger(StandbyDistributor.class);

  static StandbyDistributor prepare(
      NodeConfig node, CuratorFramework curator, DistributorCandidate.ShardServerConnector servers)
      throws IOException {
    ClusterStorage storage = ClusterStorage.open(node, curator);
    MembershipCache members = new MembershipCache(curator);
    return new StandbyDistributor(
        storage, members, servers.connect(members), WorkerConnections.open(node, members::get));
  }

  /**
   * Makes the reads with which a term begins, so that their classes are loaded, their connections
   * are open and the model is in memory. An election does not wait for it.
   */
  void warmUpInBackground() {
    ThreadPools.background("warm-up").newThread(this::warmUp).start();
  }

  private void warmUp() {
    try {
      Manifest latest = storage.pointer().latest();
      var unusedAttempts = storage.pointer().progress().attempts();
      var unusedCut = storage.log().cut(latest.cut());
      if (latest.resolution().model() != null) {
        var unusedModel =
            BlobModelStore.load(storage.blobs(), latest.resolution().model().address());
      }
    } catch (IOException | RuntimeException e) {
      // A model of an earlier format cannot be read, for one. The term reports what matters.
      LOG.info("The first epoch of a term would begin cold: {}", e.toString());
    }
  }
}
