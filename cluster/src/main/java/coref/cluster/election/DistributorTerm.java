package coref.cluster.election;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import coref.cluster.config.NodeConfig;
import coref.cluster.placement.PlacementController;
import coref.cluster.process.ThreadPriority;
import coref.cluster.spark.SparkDriver;
import coref.cluster.zookeeper.MembershipCache;
import coref.distributor.EpochLoop;
import coref.inference.context.InferenceSettings;
import coref.store.Storage;
import coref.store.lsm.SegmentCache;
import coref.store.snapshot.EpochPointer.DeposedException;
import coref.store.snapshot.Manifest;
import coref.store.worker.TaskEnvironment;
import java.io.IOException;
import java.time.Duration;
import org.apache.curator.framework.CuratorFramework;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One candidate's time as the distributor: it runs epochs on Spark, and places the shards. */
final class DistributorTerm {
  private static final Logger LOG = LoggerFactory.getLogger(DistributorTerm.class);

  private static final Duration IDLE_POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration BURST_WINDOW = Duration.ofMillis(200);
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(500);

  /** The fault may be this node's own, such as a full disk or a broken link: let another try. */
  private static final int MAX_FAILED_EPOCHS = 3;

  /** Attempts fail quickly while ZooKeeper elects a leader, and no other node would do better. */
  private static final Duration OUTAGE_GRACE = Duration.ofSeconds(20);

  /** From a snapshot's retirement until the bookies have given back its space. */
  private static final Duration GC_DELAY = Duration.ofMinutes(5);

  private final NodeConfig node;
  private final PlacementController placementController;
  private final SparkDriver driver;
  private final EpochLoop epochs;
  private final LeaderZnodes leaderZnodes;
  private long healthyAt = System.nanoTime();
  private boolean sharedFault;
  private boolean hasPublished;

  DistributorTerm(
      NodeConfig node, CuratorFramework curator, String leaderZnode, StandbyDistributor standby)
      throws IOException {
    this.node = node;
    // First of all, so that the executors start while the rest is set up.
    this.driver = new SparkDriver(node);
    leaderZnodes = new LeaderZnodes(curator, leaderZnode);
    MembershipCache members = standby.members();
    Storage storage = standby.storage().fencedBy(leaderZnode);
    placementController =
        new PlacementController(
            curator,
            leaderZnode,
            members::get,
            storage.pointer(),
            standby.servers(),
            node.lostAfter().dividedBy(2));
    placementController.advance();
    driver.setPlacement(placementController::current);
    TaskEnvironment environment =
        new TaskEnvironment(storage, new SegmentCache(node.segments(), storage.blobs()));
    epochs =
        new EpochLoop(
            environment,
            driver,
            this::beforePublishing,
            new EpochLoop.Settings(
                retention(node),
                IDLE_POLL_INTERVAL,
                BURST_WINDOW,
                InferenceSettings.STANDARD
                    .withFullMentions(node.backlogPerShard())
                    .withTaskBytes(SparkDriver.taskBytes(node)),
                node.idleDelay(),
                node.erasureDeadline()));
  }

  private static Duration retention(NodeConfig node) {
    return Duration.ofSeconds(node.setting("retention-seconds").map(Long::parseLong).orElse(600L));
  }

  /** Returns when this distributor has been deposed, or should make way for another. */
  void run() throws InterruptedException {
    Thread loop = new Thread(this::runEpochs, "epochs");
    loop.start();
    while (loop.isAlive() && !driver.isStopped() && !shouldResign()) {
      try {
        placementController.advance();
        leaderZnodes.publish(DistributorStatus.PATH, status().toBytes());
      } catch (IOException e) {
        LOG.warn("Will try again: {}", e.getMessage());
      }
      // Every node reads each new placement, so a large cluster changes it less often.
      MILLISECONDS.sleep(MAINTENANCE_INTERVAL.toMillis() * node.timeoutFactor());
    }
    LOG.warn("Resigning: {}", status());
  }

  /**
   * When the executors fail, as they do when the disks are full, a new leader would do no better.
   * It would also restart the retention period, and so delay the garbage collection that frees the
   * disks.
   */
  private boolean shouldResign() {
    int failures = epochs.status().failuresInARow();
    if (failures == 0) {
      sharedFault = false;
      healthyAt = System.nanoTime();
    }
    sharedFault |= driver.hasSharedFault();
    Duration timeout = sharedFault ? retention(node).plus(GC_DELAY) : OUTAGE_GRACE;
    return failures >= MAX_FAILED_EPOCHS && System.nanoTime() - healthyAt > timeout.toNanos();
  }

  private void beforePublishing(Manifest next) throws InterruptedException {
    placementController.loadBeforePublish(next);
    if (!hasPublished) {
      hasPublished = true;
      ThreadPriority.DISTRIBUTOR.apply();
      ThreadPriority.DISTRIBUTOR_COMPILER.applyToCompiler();
    }
  }

  private void runEpochs() {
    try {
      epochs.run();
    } catch (DeposedException e) {
      LOG.warn("Deposed: {}", e.getMessage());
    }
  }

  private DistributorStatus status() {
    EpochLoop.LoopStatus loop = epochs.status();
    String problem = driver.problem();
    return new DistributorStatus(
        node.id(),
        driver.executors(),
        driver.slow(),
        loop.backlog(),
        driver.stage(),
        problem == null ? loop.lastError() : problem);
  }
}
