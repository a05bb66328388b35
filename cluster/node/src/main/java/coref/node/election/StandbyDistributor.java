package coref.node.election;

import coref.common.Periodic;
import coref.common.ThreadPools;
import coref.config.NodeConfig;
import coref.coordination.placement.SegmentLoadClient;
import coref.coordination.zookeeper.MembershipCache;
import coref.replication.storage.ClusterStorage;
import coref.store.snapshot.Manifest;
import coref.store.worker.BlobModelStore;
import coref.workers.WorkerConnections;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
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

  private static final Duration LOOK_INTERVAL = Duration.ofSeconds(5);

  static StandbyDistributor prepare(
      NodeConfig node, CuratorFramework curator, DistributorCandidate.ShardServerConnector servers)
      throws IOException {
    ClusterStorage storage = ClusterStorage.open(node, curator);
    MembershipCache members = new MembershipCache(curator);
    return new StandbyDistributor(
        storage, members, servers.connect(members), WorkerConnections.open(node, members::get));
  }

  /**
   * Makes the reads with which a term begins, so that their classes are loaded and their
   * connections are open. It then follows the epochs, for as long as the condition holds. An
   * election does not wait for it.
   */
  void keepWarm(BooleanSupplier isNextInLine) {
    ThreadPools.background("warm-up").newThread(this::warmUp).start();
    AtomicLong seen = new AtomicLong(-1);
    Periodic.start(
        "keep-warm",
        LOOK_INTERVAL,
        () -> {
          if (isNextInLine.getAsBoolean()) {
            loadIfLasting(seen);
          }
        });
  }

  private void warmUp() {
    try {
      Manifest latest = storage.pointer().latest();
      var unusedAttempts = storage.pointer().progress().attempts();
      var unusedCut = storage.log().cut(latest.cut());
      load(latest);
    } catch (IOException | RuntimeException e) {
      // A model of an earlier format cannot be read, for one. The term reports what matters.
      LOG.info("The first epoch of a term would begin cold: {}", e.toString());
    }
  }

  /** A large cluster's stacks take megabytes, so those of a feed's short epochs are not read. */
  private void loadIfLasting(AtomicLong seen) {
    try {
      Manifest latest = storage.pointer().latest();
      if (seen.getAndSet(latest.epoch()) == latest.epoch()) {
        load(latest);
      }
    } catch (IOException | RuntimeException e) {
      LOG.debug("The newest snapshot is not read ahead: {}", e.toString());
    }
  }

  private void load(Manifest snapshot) throws IOException {
    var unusedStacks = snapshot.segments();
    if (snapshot.resolution().model() != null) {
      var unusedModel =
          BlobModelStore.load(storage.blobs(), snapshot.resolution().model().address());
    }
  }
}
