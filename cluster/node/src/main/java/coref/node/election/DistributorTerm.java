package coref.node.election;

import coref.common.Periodic;
import coref.config.NodeAddress;
import coref.config.NodeConfig;
import coref.coordination.health.ImpairedNodes;
import coref.coordination.health.Impairment;
import coref.coordination.placement.PlacementController;
import coref.coordination.placement.PrePublishLoader;
import coref.coordination.process.DiskProbe;
import coref.coordination.process.StallMeter;
import coref.coordination.process.ThreadPriority;
import coref.coordination.zookeeper.ClusterMembers;
import coref.coordination.zookeeper.MembershipCache;
import coref.coordination.zookeeper.NodeFolders;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.distributor.EpochLoop;
import coref.distributor.backup.BackupSource;
import coref.inference.context.InferenceSettings;
import coref.replication.replicas.ReplicaPlan;
import coref.replication.replicas.coordinator.OwnerPlanner;
import coref.replication.replicas.store.ReplicaLeader;
import coref.replication.replicas.store.ServingPlan;
import coref.replication.storage.ClusterStorage;
import coref.store.DerivedTokens;
import coref.store.Storage;
import coref.store.lsm.SegmentCache;
import coref.store.snapshot.EpochAttempts;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.EpochPointer.DeposedException;
import coref.store.snapshot.Manifest;
import coref.store.worker.EpochWorkers;
import coref.store.worker.TaskEnvironment;
import coref.workers.ResidentEngine;
import coref.workers.executor.WorkerMain;
import coref.workers.protocol.WorkerBudget;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.curator.framework.CuratorFramework;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One candidate's time as the distributor: it runs epochs, and places the shards. */
final class DistributorTerm {
  private static final Logger LOG = LoggerFactory.getLogger(DistributorTerm.class);

  private static final Duration IDLE_POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration BURST_WINDOW = Duration.ofMillis(200);

  /** Enough for an election in ZooKeeper, and for the session of a dead node to end. */
  private static final Duration FAILOVER_TIME = Duration.ofSeconds(30);

  private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(500);

  private static final Duration IMPAIRMENT_INTERVAL = Duration.ofMillis(500);

  private final NodeConfig node;
  private final CuratorFramework curator;
  private final MembershipCache members;
  private final ImpairmentWatch impairments;
  private final PlacementController placementController;
  private final ResidentEngine engine;
  private final TaskEnvironment environment;
  private final BackupSource backups;
  private final LeaderZnodes leaderZnodes;
  private final EpochPointer pointer;
  private final ResignationPolicy policy;
  private final ReplicaLeader replicas;
  private final StallMeter stalls = StallMeter.start();
  private boolean hasPublished;

  /** It only shrinks, so a small node that comes and goes renews the loop once. */
  private volatile WorkerBudget budget;

  private volatile EpochLoop epochs;

  /**
   * @param workers selects the members whose resident workers are asked
   */
  DistributorTerm(
      NodeConfig node,
      CuratorFramework curator,
      String leaderZnode,
      StandbyDistributor standby,
      UnaryOperator<ClusterMembers> workers)
      throws IOException {
    this.node = node;
    this.curator = curator;
    impairments = new ImpairmentWatch(node.address(), System::nanoTime);
    long term = Long.parseLong(leaderZnode.substring(leaderZnode.length() - 10));
    engine =
        new ResidentEngine(standby.workers(), term, () -> workers.apply(standby.members().get()));
    leaderZnodes = new LeaderZnodes(curator, leaderZnode);
    members = standby.members();
    Storage storage = standby.storage().fencedBy(leaderZnode);
    pointer = storage.pointer();
    placementController =
        ResignationPolicy.withGrace(
            () ->
                new PlacementController(
                    curator,
                    leaderZnode,
                    members::get,
                    pointer,
                    standby.servers(),
                    node.lostAfter().dividedBy(2)),
            System::nanoTime);
    policy = ResignationPolicy.withGrace(() -> takeOver(standby.storage()), System::nanoTime);
    Supplier<ServingPlan> serving =
        () -> {
          ClusterMembers now = members.get();
          return new ServingPlan(
              impairments.asOwners(now, workers.apply(now)), placementController.planned());
        };
    replicas =
        ResignationPolicy.withGrace(
            () -> standby.storage().leadReplicas(leaderZnode, serving), System::nanoTime);
    deleteStateOfSparksMasters(curator);
    engine.setPlacement(placementController::current);
    engine.setReplicaPlan(replicas::plan);
    environment = new TaskEnvironment(storage, new SegmentCache(node.segments(), storage.blobs()));
    backups =
        new BackupSource(
            "",
            new NodeFolders(node, curator, members),
            DerivedTokens.fingerprint(node.secret().adminToken()),
            new ShardUploaders(standby.servers(), placementController::current, members::get),
            FAILOVER_TIME.multipliedBy(node.timeoutFactor()));
    budget = WorkerMain.budget(node);
    epochs = newLoop();
  }

  private EpochLoop newLoop() {
    EpochLoop loop =
        new EpochLoop(
            environment,
            engine,
            this::beforePublishing,
            new EpochLoop.Settings(
                retention(node),
                IDLE_POLL_INTERVAL,
                BURST_WINDOW,
                InferenceSettings.STANDARD
                    .withFullMentions(node.backlogPerShard(budget.passMentions()))
                    .withSliceMentions(budget.passMentions())
                    .withTaskBytes(budget.taskBytes())
                    .withWorkerHeapBytes(budget.heapBytes())
                    .withFitBytes(Runtime.getRuntime().maxMemory() * 2 / 3),
                node.idleDelay(),
                node.erasureDeadline(),
                node.autoSplitMentions()));
    loop.giveUpIf(this::hasFailedTooOften);
    loop.makeBackupsOf(backups);
    return loop;
  }

  /** Reads how the predecessors have fared, and places the shards. */
  private ResignationPolicy takeOver(ClusterStorage storage) throws IOException {
    EpochAttempts inherited = pointer.progress().attempts();
    int failures = inherited.areFailingAfter(pointer.latest()) ? inherited.failures() : 0;
    placeShards(storage.readReplicaPlan(), /* isFetching= */ any -> true);
    return new ResignationPolicy(retention(node), failures, System::nanoTime);
  }

  private void placeShards(ReplicaPlan plan, Predicate<NodeAddress> isFetching) throws IOException {
    placementController.advance(shards -> OwnerPlanner.ownedByFullNodes(plan, shards), isFetching);
  }

  /** Migrates a cluster that ran epochs on Spark. If it fails, the next term tries again. */
  private static void deleteStateOfSparksMasters(CuratorFramework curator) throws IOException {
    ZooKeeperClients.call(
        () ->
            curator.delete().quietly().deletingChildrenIfNeeded().inBackground().forPath("/spark"));
  }

  private static Duration retention(NodeConfig node) {
    return Duration.ofSeconds(node.setting("retention-seconds").map(Long::parseLong).orElse(600L));
  }

  /**
   * Returns when this distributor has been deposed, or should make way for another.
   *
   * @param exit is called instead if its node is impaired, since a hung disk blocks every thread
   *     that logs
   */
  void run(Runnable exit) throws InterruptedException {
    Periodic.start("impairments", IMPAIRMENT_INTERVAL, () -> checkImpairments(exit));
    Thread loop = new Thread(this::runEpochs, "epochs");
    loop.start();
    Map<NodeAddress, Impairment> logged = Map.of();
    while (loop.isAlive() && replicas.isAlive() && !engine.isStopped() && !shouldResign()) {
      try {
        long perShard = epochs.status().backlog() / placementController.current().shards();
        replicas.setEpochIsLarge(perShard >= EpochWorkers.MAX_LIGHT_MENTIONS);
        placeShards(replicas.plan(), it -> replicas.isFetching(it, placementController.planned()));
        leaderZnodes.publish(DistributorStatus.PATH, status().toBytes());
      } catch (IOException e) {
        LOG.warn("Will try again: {}", e.getMessage());
      }
      if (!impairments.avoided().equals(logged)) {
        logged = impairments.avoided();
        LOG.warn("The impaired nodes are now {}", logged);
      }
      // Every node reads each new placement, so a large cluster changes it less often.
      loop.join(MAINTENANCE_INTERVAL.toMillis() * node.timeoutFactor());
    }
    LOG.warn("Resigning: {}", status());
  }

  private void checkImpairments(Runnable exit) {
    try {
      impairments.update(ImpairedNodes.read(curator), members.get());
    } catch (IOException e) {
      return;
    }
    engine.setImpaired(impairments.avoided());
    Optional<String> reason = impairments.reasonToMakeWay(workAtStake());
    if (reason.isPresent()) {
      new Thread(() -> LOG.warn("{}. Resigning", reason.get()), "last-line").start();
      endTrial();
      exit.run();
    }
  }

  private boolean shouldResign() {
    Optional<String> reason =
        ResignationPolicy.reasonToAbandonAttempt(epochs.sinceProgress())
            .or(() -> policy.reasonToMakeWay(stalls.stalled(), workAtStake()));
    if (reason.isPresent()) {
      LOG.warn(reason.get());
      endTrial();
    }
    return reason.isPresent();
  }

  private boolean hasFailedTooOften(int failuresInARow) {
    Optional<String> reason =
        policy.reasonAfterFailure(
            failuresInARow, engine.hasSharedFault(), DiskProbe.isFull(Path.of(node.dir())));
    reason.ifPresent(LOG::warn);
    return reason.isPresent();
  }

  private Duration workAtStake() {
    return engine.canBeContinued() ? Duration.ZERO : epochs.timeInAttempt();
  }

  /** Or else the successor would blame the mentions on trial for this distributor's end. */
  private void endTrial() {
    try {
      EpochAttempts attempts = pointer.progress().attempts();
      if (attempts.onTrial() != null) {
        pointer.progress().record(attempts.running(null));
      }
    } catch (IOException | DeposedException e) {
      LOG.warn("Could not end the trial under way: {}", e.toString());
    }
  }

  private void beforePublishing(Manifest next) throws IOException, InterruptedException {
    PrePublishLoader loading = placementController.loadBeforePublish(next);
    replicas.beforePublishing(next);
    loading.await();
    policy.onEpochBuilt();
    if (!hasPublished) {
      hasPublished = true;
      ThreadPriority.DISTRIBUTOR.apply();
      ThreadPriority.DISTRIBUTOR_COMPILER.applyToCompiler();
    }
  }

  private void runEpochs() {
    try {
      do {
        epochs.runWhile(() -> !isHostCrowded() && budget.equals(smallestBudget()));
      } while (!Thread.currentThread().isInterrupted() && shrinkBudget());
    } catch (DeposedException e) {
      LOG.warn("Deposed: {}", e.getMessage());
    }
  }

  private WorkerBudget smallestBudget() {
    return budget.min(engine.smallestBudget());
  }

  /** Returns whether a smaller worker has called for a new loop. */
  private boolean shrinkBudget() {
    WorkerBudget before = budget;
    budget = smallestBudget();
    if (budget.equals(before)) {
      return false;
    }
    LOG.info("Epochs are now sized for a smaller worker: {}", budget);
    epochs = newLoop();
    return true;
  }

  private boolean isHostCrowded() {
    Optional<String> reason =
        policy.reasonToLeaveHost(
            engine.stealPercent(node.address()).orElse(0),
            members.get().voters().stream()
                .map(engine::stealPercent)
                .flatMap(Optional::stream)
                .toList());
    reason.ifPresent(LOG::warn);
    return reason.isPresent();
  }

  private DistributorStatus status() {
    EpochLoop.LoopStatus loop = epochs.status();
    String problem = engine.problem();
    WorkerBudget smallest = smallestBudget();
    return new DistributorStatus(
        node.id(),
        engine.executors(),
        engine.slow(),
        loop.backlog(),
        !epochs.timeInAttempt().isZero(),
        engine.stage(),
        epochs.sinceProgress().compareTo(EpochLoop.STALL_WARNING) >= 0
            || (problem != null && loop.backlog() > 0),
        problem == null ? loop.lastError() : problem,
        InferenceSettings.STANDARD
            .withTaskBytes(smallest.taskBytes())
            .withWorkerHeapBytes(smallest.heapBytes())
            .chainBytes());
  }
}
