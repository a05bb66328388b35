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

  private static final Duration IDLE_POLL = Duration.ofMillis(200);
  private static final Duration BURST_WINDOW = Duration.ofMillis(200);
  private static final Duration CHORES_EVERY = Duration.ofMillis(500);

  /** The fault may be this node's own, such as a full disk or a broken link: let another try. */
  private static final int MAX_FAILED_EPOCHS = 3;

  /** Attempts fail quickly while ZooKeeper elects a leader, and no other node would do better. */
  private static final Duration OUTAGE = Duration.ofSeconds(20);

  /** From a snapshot's retirement until the bookies have given back its space. */
  private static final Duration COLLECTION = Duration.ofMinutes(5);

  private final NodeConfig node;
  private final PlacementController placer;
  private final SparkDriver driver;
  private final EpochLoop epochs;
  private final LeaderZnodes notices;
  private long healthyAt = System.nanoTime();
  private boolean sharedFault;
  private boolean hasPublished;

  DistributorTerm(
      NodeConfig node, CuratorFramework curator, String leaderZnode, StandbyDistributor standby)
      throws IOException {
    this.node = node;
    // First of all, so that the executors start while the rest is set up.
    this.driver = new SparkDriver(node);
    notices = new LeaderZnodes(curator, leaderZnode);
    MembershipCache members = standby.members();
    Storage storage = standby.storage().ledBy(leaderZnode);
    placer =
        new PlacementController(
            curator,
            leaderZnode,
            members::get,
            storage.pointer(),
            standby.servers(),
            node.lostAfter().dividedBy(2));
    placer.advance();
    driver.follow(placer::current);
    TaskEnvironment site =
        new TaskEnvironment(storage, new SegmentCache(node.segments(), storage.blobs()));
    epochs =
        new EpochLoop(
            site,
            driver,
            this::beforePublishing,
            new EpochLoop.Settings(
                retention(node),
                IDLE_POLL,
                BURST_WINDOW,
                InferenceSettings.STANDARD
                    .withFullMentions(node.backlogPerShard())
                    .withTaskBytes(SparkDriver.taskBytes(node)),
                node.idleDelay()));
  }

  private static Duration retention(NodeConfig node) {
    return Duration.ofSeconds(node.setting("retention-seconds").map(Long::parseLong).orElse(600L));
  }

  /** Returns when this distributor has been deposed, or should make way for another. */
  void serve() throws InterruptedException {
    Thread loop = new Thread(this::runEpochs, "epochs");
    loop.start();
    while (loop.isAlive() && !driver.isStopped() && !shouldMakeWay()) {
      try {
        placer.advance();
        notices.post(DistributorStatus.PATH, status().toBytes());
      } catch (IOException e) {
        LOG.warn("Will try again: {}", e.getMessage());
      }
      // Every node reads each new placement, so a large cluster changes it less often.
      MILLISECONDS.sleep(CHORES_EVERY.toMillis() * node.slack());
    }
    LOG.warn("Resigning: {}", status());
  }

  /**
   * When the executors fail, as they do when the disks are full, a new leader would fare no better.
   * It would also start the retention anew, and so put off the collection that frees the disks.
   */
  private boolean shouldMakeWay() {
    int failures = epochs.status().failuresInARow();
    if (failures == 0) {
      sharedFault = false;
      healthyAt = System.nanoTime();
    }
    sharedFault |= driver.hasSharedFault();
    Duration patience = sharedFault ? retention(node).plus(COLLECTION) : OUTAGE;
    return failures >= MAX_FAILED_EPOCHS && System.nanoTime() - healthyAt > patience.toNanos();
  }

  private void beforePublishing(Manifest next) throws InterruptedException {
    placer.loadAhead(next);
    if (!hasPublished) {
      hasPublished = true;
      ThreadPriority.DISTRIBUTOR.assume();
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
