package coref.workers;

import static coref.workers.SimulatedCluster.KILLED;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import coref.config.NodeAddress;
import coref.coordination.health.Impairment;
import coref.dataflow.ChannelException;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.replication.replicas.ReplicaPlan;
import coref.rpc.RpcMethod;
import coref.store.BlobStore;
import coref.store.DiskReserve;
import coref.store.log.Cut;
import coref.store.worker.EpochInput;
import coref.store.worker.EpochWorkers;
import coref.workers.SimulatedCluster.Node;
import coref.workers.protocol.ExchangeSettings;
import coref.workers.protocol.Heartbeat;
import coref.workers.protocol.WorkerBudget;
import coref.workers.protocol.WorkerExit;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who leaves after each kind of fault, and what that costs. All times are simulated. */
class ResidentFaultsTest {
  private static final Stage SCATTER = new Scatter(0, 100, 16, true, false);

  @TempDir Path folder;
  private SimulatedCluster cluster;
  private ResidentEngine engine;

  private void start(int nodes) {
    cluster = new SimulatedCluster(1, nodes, 2 * nodes, folder);
    engine = cluster.elect();
  }

  /** An attempt whose workers all hold rows and mail. */
  private EpochWorkers underWay() {
    EpochWorkers attempt = cluster.begin(engine);
    attempt.run(SCATTER);
    return attempt;
  }

  private Node node(int index) {
    return cluster.nodes.get(index);
  }

  private static int nodesIn(EpochWorkers attempt) {
    return attempt.reports().get(attempt.reports().size() - 1).cores();
  }

  private Duration timeOfStage(EpochWorkers attempt) {
    Duration began = cluster.network.now();
    assertThat(attempt.run(SCATTER).get("received")).isEqualTo(100L * cluster.shards);
    return cluster.network.now().minus(began);
  }

  private AttemptFailedException failureOf(EpochWorkers attempt, Stage stage) {
    return catchThrowableOfType(AttemptFailedException.class, () -> attempt.run(stage));
  }

  @Test
  void inALargeClusterNobodyLeavesBecauseFirstContactsFail() {
    start(150);
    for (Node node : cluster.nodes) {
      Multiset<Object> calls = HashMultiset.create();
      node.reaches = peer -> calls.add(peer, 1) >= 2;
    }
    assertThat(nodesIn(underWay())).isEqualTo(150);
  }

  @Test
  void aKilledWorkerCostsNoTimeoutAndAPausedOneCostsOne() {
    start(8);
    EpochWorkers attempt = underWay();
    node(3).exit(KILLED);
    assertThat(timeOfStage(attempt)).isLessThan(ofSeconds(1));
    node(5).process.pause(ofSeconds(25));
    assertThat(timeOfStage(attempt)).isLessThan(ofSeconds(4));
    assertThat(nodesIn(attempt)).isEqualTo(6);
  }

  /** A shard's replay would take twelve seconds. */
  private EpochWorkers lateInADay() {
    cluster.nodes.forEach(node -> node.taskNanos = Duration.ofMillis(1000).toNanos());
    EpochWorkers attempt = underWay();
    for (int stage = 1; stage < 12; stage++) {
      attempt.run(SCATTER);
    }
    return attempt;
  }

  @Test
  void onlyTheTakersRunAReplayAndTheyDoNotWaitForTheOthersMail() {
    start(150);
    cluster.nodes.forEach(node -> node.heapBytes = 0); // No tasks overlap.
    cluster.nodes.forEach(node -> node.taskNanos = Duration.ofMillis(100).toNanos());
    EpochWorkers attempt = underWay();
    for (int stage = 1; stage < 20; stage++) {
      attempt.run(SCATTER);
    }
    int orders = cluster.network.callsByMethod.get(RpcMethod.RUN);
    node(70).exit(KILLED);

    assertThat(timeOfStage(attempt)).isLessThan(Duration.ofMillis(20 * 100 + 1000));
    assertThat(cluster.network.callsByMethod.get(RpcMethod.RUN) - orders)
        .isLessThanOrEqualTo(2 * 150 + 20 * 2);
  }

  @Test
  void aNodeThatAnswersAgainEndsTheReplayAndKeepsItsShards() {
    start(8);
    EpochWorkers attempt = lateInADay();
    int tasks = cluster.tasksRun();
    node(5).process.pause(ofSeconds(4));

    assertThat(timeOfStage(attempt)).isLessThan(ofSeconds(10));
    assertThat(nodesIn(attempt)).isEqualTo(8);
    assertThat(cluster.tasksRun() - tasks - cluster.shards).as("replayed").isBetween(1, 6);
  }

  @Test
  void aSilentNodeIsReplacedAfterTwoSecondsUnlessThatWasLatelyAFalseAlarm() {
    start(8);
    EpochWorkers attempt = underWay();
    node(5).process.pause(ofSeconds(25));
    assertThat(timeOfStage(attempt)).isLessThan(Duration.ofMillis(2500));

    for (int pauses = 0; pauses < 5; pauses++) {
      attempt.close();
      cluster.network.pass(ofSeconds(30));
      attempt = underWay();
      node(3).process.pause(Duration.ofMillis(2400));
      timeOfStage(attempt);
      assertThat(nodesIn(attempt)).isEqualTo(pauses == 0 ? 7 : 8);
    }
    assertThat(engine.slow()).isEmpty();
  }

  @Test
  void aNodeThatIsBackTooLateStandsInForTheNextThatIsLost() {
    start(8);
    EpochWorkers attempt = underWay();
    node(1).exit(KILLED);
    timeOfStage(attempt);
    cluster.network.pass(ofSeconds(10));
    int tasks = node(1).tasksRun;
    node(0).exit(KILLED);
    timeOfStage(attempt);

    assertThat(nodesIn(attempt)).isEqualTo(7);
    assertThat(node(1).tasksRun).isGreaterThan(tasks);
  }

  @Test
  void aNodeThatHasLostPowerIsNotBlamedForItsPeersOldConnections() {
    start(8);
    underWay().close();
    node(3).losePower();
    cluster.network.pass(ofSeconds(30));

    assertThat(nodesIn(underWay())).isEqualTo(8);
  }

  @Test
  void anImpairedNodeLeavesInTheMiddleOfAStageAndGetsNoShardsWhileItSaysSo() {
    start(8);
    EpochWorkers attempt = underWay();
    node(2).taskNanos = ofSeconds(60).toNanos();
    cluster.network.after(ofSeconds(3), () -> impair(2, Impairment.HUNG_DISK));

    assertThat(timeOfStage(attempt)).isLessThan(ofSeconds(4));
    assertThat(engine.slow()).containsExactly("n2");
    attempt.close();
    node(2).taskNanos = node(1).taskNanos;
    cluster.network.pass(ofSeconds(120));
    assertThat(nodesIn(underWay())).isEqualTo(7);
    engine.setImpaired(Map.of());
    assertThat(nodesIn(underWay())).isEqualTo(8);
  }

  @Test
  void aDelayThatEndsWithItsStageCostsNoNodeItsShards() {
    start(8);
    EpochWorkers attempt = lateInADay();
    cluster.network.after(ofSeconds(1), () -> impair(2, Impairment.DELAY));
    timeOfStage(attempt);
    cluster.network.after(ofSeconds(1), () -> engine.setImpaired(Map.of()));
    timeOfStage(attempt);
    assertThat(nodesIn(attempt)).isEqualTo(8);

    impair(2, Impairment.DELAY);
    timeOfStage(attempt);
    timeOfStage(attempt);
    assertThat(nodesIn(attempt)).isEqualTo(7);
  }

  private void impair(int node, Impairment kind) {
    engine.setImpaired(Map.of(new NodeAddress("n" + node, 7000), kind));
  }

  @Test
  void aNewViewBetweenTwoStagesRepeatsNoMail() {
    start(8);
    EpochInput input = new EpochInput(0, List.of(Cut.EMPTY), 0, 0, 0);
    engine.keepForSuccessor(input);
    EpochWorkers attempt = underWay();
    int ofOneStage = cluster.network.callsByMethod.get(RpcMethod.MAIL);
    engine.amendKept(input);
    timeOfStage(attempt);

    assertThat(cluster.network.callsByMethod).containsEntry(RpcMethod.MAIL, 2 * ofOneStage);
  }

  @Test
  void aSilentRackCostsTwoTimeoutsAndNotOneForEachNode() {
    start(200);
    EpochWorkers attempt = underWay();
    cluster.nodes.subList(30, 70).forEach(node -> cluster.isolate(node, true));

    assertThat(timeOfStage(attempt)).isLessThan(ofSeconds(8));
    assertThat(nodesIn(attempt)).isEqualTo(160);
  }

  @Test
  void silentNodesCostASuccessorOneShortWaitHoweverManyNodesThereAre() {
    start(200);
    engine.keepForSuccessor(new EpochInput(0, List.of(Cut.EMPTY), 0, 0, 0));
    underWay();
    cluster.distributor.kill();
    for (int silent : new int[] {10, 80, 150, 199}) {
      cluster.isolate(node(silent), true);
    }
    Duration elected = cluster.network.now();
    engine = cluster.elect();
    engine.smallestBudget();
    engine.keepForSuccessor(engine.unfinished().orElseThrow());
    int tasks = cluster.tasksRun();
    EpochWorkers attempt = underWay();

    assertThat(cluster.network.now().minus(elected)).isLessThan(Duration.ofMillis(2700));
    assertThat(cluster.tasksRun() - tasks).isEqualTo(4 * 2);
    assertThat(nodesIn(attempt)).isEqualTo(196);
  }

  @Test
  void noEpochWaitsForTheTwoServersOfAShardWhoseThirdOwnerIsUp() {
    start(8);
    List<NodeAddress> third = List.of(new NodeAddress("n5", 7000));
    cluster.plan = new ReplicaPlan(1, List.of(), Collections.nCopies(16, third), false);
    underWay().close();
    node(0).process.kill();
    node(1).process.kill();
    cluster.network.pass(ofSeconds(2));
    Duration began = cluster.network.now();

    assertThat(nodesIn(underWay())).isEqualTo(6);
    assertThat(cluster.network.now().minus(began)).isLessThan(ofSeconds(1));
  }

  @Test
  void aNodeThatCanReachNoPeerButTheFirstLeavesAtItsSecondAccusation() {
    start(10);
    EpochWorkers attempt = underWay();
    node(4).reaches = peer -> peer.equals(node(0).address);

    timeOfStage(attempt);
    assertThat(nodesIn(attempt)).isEqualTo(8);
    int tasks = node(4).tasksRun;
    timeOfStage(attempt);
    assertThat(node(4).tasksRun).isEqualTo(tasks);
  }

  @Test
  void aNodeThatKeepsFailingIsLeftOutForLongerAndLongerAndThenReturns() {
    start(5);
    cluster.beforeTask =
        (node, task) -> {
          if (node.equals(node(2))) {
            throw new UncheckedIOException(new IOException("a bad disk"));
          }
        };
    int tries = 0;
    for (int second = 0; second < 300; second++) {
      int before = node(2).tasksBegun;
      underWay().close();
      if (node(2).tasksBegun > before && ++tries > 1) {
        assertThat(engine.slow()).containsExactly("n2");
      }
      cluster.network.pass(ofSeconds(1));
    }
    assertThat(tries).isBetween(4, 8);

    cluster.beforeTask = (node, task) -> {};
    cluster.network.pass(ofSeconds(160));
    assertThat(nodesIn(underWay())).isEqualTo(5);
  }

  @Test
  void aWorkerThatWasRestartedUnnoticedDoesNotPassForOneWithNothingToDo() {
    start(4);
    EpochWorkers attempt = cluster.begin(engine);
    Stage count = new Scatter(0, 0, 0, true, false);
    attempt.run(count);
    // The first node's loss is noticed first, so that the other is simply told the next view.
    node(0).exit(KILLED);
    node(2).start();
    assertThat(attempt.run(new Scatter.ListRows()).reports(Scatter.ListRows.ROW))
        .hasSize(cluster.shards)
        .allMatch(row -> row.length > 0);
  }

  @Test
  void aDeposedDistributorStopsAtTheFirstRefusalAndTheWorkersDropItsAttempt() {
    start(30);
    EpochWorkers old = underWay();
    EpochWorkers next = cluster.begin(cluster.elect());
    cluster.network.pass(Duration.ofMillis(10));
    assertThat(cluster.nodes).noneMatch(Node::holdsData);
    next.run(SCATTER);

    assertThat(failureOf(old, SCATTER)).hasMessageContaining("another distributor");
    assertThat(engine.isStopped()).isTrue();
    assertThat(engine.executors()).hasSize(30);
    timeOfStage(next);
    assertThat(nodesIn(next)).isEqualTo(30);
  }

  @ParameterizedTest
  @ValueSource(ints = {WorkerExit.OUT_OF_MEMORY_CODE, KILLED})
  void aShardThatKillsItsWorkersFailsTheAttemptAfterTwo(int exitCode) {
    start(12);
    EpochWorkers attempt = underWay();
    cluster.beforeTask =
        (node, task) -> {
          if (task.shard() == 5) {
            node.exit(exitCode);
          }
        };
    AttemptFailedException failure = failureOf(attempt, SCATTER);

    assertThat(failure.isOutOfMemory()).isEqualTo(exitCode != KILLED);
    assertThat(failure.isBug()).isFalse();
    assertThat(cluster.nodes.stream().mapToInt(node -> node.exits).sum()).isEqualTo(2);
  }

  @Test
  void memoryIsBlamedAlsoWhenNoWorkerIsLeft() {
    start(4);
    EpochWorkers attempt = underWay();
    cluster.beforeTask =
        (node, task) -> cluster.nodes.forEach(each -> each.exit(WorkerExit.OUT_OF_MEMORY_CODE));

    assertThat(failureOf(attempt, SCATTER).isOutOfMemory()).isTrue();
  }

  @Test
  void theHoldersOfAShardThatRanOutOfMemoryAreAwaitedAndTakeTheNextAttempt() {
    start(5);
    for (int bisection = 0; bisection < 6; bisection++) {
      cluster.beforeTask = (node, task) -> {};
      try (EpochWorkers attempt = underWay()) {
        assertThat(nodesIn(attempt)).isGreaterThan(3);
        cluster.beforeTask =
            (node, task) -> {
              if (task.shard() == 1) {
                node.exit(WorkerExit.OUT_OF_MEMORY_CODE);
              }
            };
        assertThat(failureOf(attempt, SCATTER).isOutOfMemory()).isTrue();
      }
    }
    cluster.network.pass(ofSeconds(10));
    assertThat(engine.slow()).isEmpty();
  }

  @Test
  void afterTwoWorkersRanOutOfMemoryOneIsEnoughForAWhile() {
    start(5);
    assertThat(exitsOfAnAttemptThatRunsOutOfMemory()).isEqualTo(2);
    for (int minute = 0; minute < 4; minute++) {
      cluster.network.pass(ofSeconds(60));
      assertThat(exitsOfAnAttemptThatRunsOutOfMemory()).isEqualTo(1);
    }

    cluster.network.pass(ofSeconds(10));
    try (EpochWorkers attempt = underWay()) {
      node(2).exit(KILLED);
      attempt.run(SCATTER);
      assertThat(nodesIn(attempt)).isEqualTo(4);
    }

    cluster.network.pass(ofSeconds(60));
    assertThat(exitsOfAnAttemptThatRunsOutOfMemory()).isEqualTo(2);
  }

  private int exitsOfAnAttemptThatRunsOutOfMemory() {
    int before = cluster.nodes.stream().mapToInt(node -> node.exits).sum();
    try (EpochWorkers attempt = underWay()) {
      cluster.beforeTask =
          (node, task) -> {
            if (task.shard() == 1) {
              node.exit(WorkerExit.OUT_OF_MEMORY_CODE);
            }
          };
      assertThat(failureOf(attempt, SCATTER).isOutOfMemory()).isTrue();
    }
    cluster.beforeTask = (node, task) -> {};
    return cluster.nodes.stream().mapToInt(node -> node.exits).sum() - before;
  }

  private record FailingStage(RuntimeException thrown) implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      throw thrown;
    }
  }

  @Test
  void aBugFailsTheAttemptWithItsException() {
    start(6);
    AttemptFailedException failure =
        failureOf(underWay(), new FailingStage(new ArithmeticException("planted")));

    assertThat(failure.isBug()).isTrue();
    assertThat(failure).cause().isInstanceOf(ArithmeticException.class).hasMessage("planted");
    assertThat(engine.hasSharedFault()).isTrue();
  }

  @Test
  void mailThatAStageLeavesUnreadFailsTheAttemptAsSuch() {
    start(6);
    Stage deaf = (shard, exchange, counters) -> {};

    assertThat(ChannelException.isCauseOf(failureOf(underWay(), deaf))).isTrue();
  }

  @Test
  void aStageThatDoesNotReadWhatTheOneBeforeDeclaresIsRefused() {
    start(3);
    Stage nothing = (shard, exchange, counters) -> {};
    try (EpochWorkers attempt = cluster.begin(engine)) {
      attempt.run(Stage.of(new Channels().sends(Scatter.NUMBERS), nothing));
      assertThatThrownBy(() -> attempt.run(nothing)).isInstanceOf(ChannelException.class);
    }
  }

  @Test
  void fullDisksAreNoBug() {
    start(6);
    EpochWorkers attempt = underWay();
    cluster.beforeTask =
        (node, task) -> {
          throw new UncheckedIOException(new IOException("No space left on device"));
        };
    AttemptFailedException failure = failureOf(attempt, SCATTER);

    assertThat(failure.isBug()).isFalse();
    assertThat(DiskReserve.isLackOfSpace(failure)).isTrue();
    assertThat(engine.hasSharedFault()).isTrue();
  }

  @Test
  void aLostBlobIsReportedAsSuchAndHeldAgainstNoNode() {
    start(6);
    IOException lost = new BlobStore.UnreadableBlobException(1, new IOException("gone"));
    cluster.beforeTask =
        (node, task) -> {
          throw new UncheckedIOException(lost);
        };
    for (int i = 0; i < 3; i++) {
      try (EpochWorkers attempt = cluster.begin(engine)) {
        assertThat(failureOf(attempt, SCATTER))
            .cause()
            .hasCauseInstanceOf(BlobStore.UnreadableBlobException.class);
      }
    }
    assertThat(engine.slow()).isEmpty();
  }

  private record ForeignStage(URI field) implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {}
  }

  @Test
  void aStageThatHoldsAForeignClassIsNotRead() {
    start(3);
    assertThat(failureOf(cluster.begin(engine), new ForeignStage(URI.create("any"))))
        .hasMessageContaining("java.net.URI is not accepted");
    assertThat(cluster.nodes).allMatch(node -> node.tasksRun == 0);
  }

  @Test
  void aWorkerOfAnotherVersionRunsNothing() {
    start(4);
    EpochWorkers attempt = cluster.begin(engine);
    node(1).version = "2.0";
    node(1).start();
    attempt.run(SCATTER);
    cluster.network.pass(ofSeconds(2));

    assertThat(node(1).tasksRun).isZero();
    assertThat(engine.executors()).containsExactly("n0", "n2", "n3");
  }

  @Test
  void withoutAnyWorkerTheStatusSaysWhyAndTheDistributorThenMakesWay() {
    start(3);
    for (Node node : cluster.nodes) {
      node.version = "2.0";
      node.start();
    }
    cluster.network.after(ofSeconds(20), () -> assertThat(engine.problem()).isNull());
    cluster.network.after(
        ofSeconds(35),
        () -> assertThat(engine.problem()).contains("coref 1.0, and the workers 2.0"));
    cluster.network.after(
        ofSeconds(200),
        () -> {
          assertThat(engine.isStopped()).isTrue();
          throw new CancellationException();
        });
    assertThatThrownBy(() -> cluster.begin(engine)).isInstanceOf(CancellationException.class);
  }

  @Test
  void aWorkerThatIsCutOffDropsItsRowsAndMailWhenItsLeaseEnds() {
    start(4);
    node(2).heapBytes = 0;
    node(2).start();
    EpochWorkers attempt = underWay();
    cluster.isolate(node(2), true);
    timeOfStage(attempt);
    assertThat(node(2).spilled()).isNotEmpty();

    cluster.network.pass(Heartbeat.LEASE.multipliedBy(2));
    assertThat(node(2).holdsData()).isFalse();
    timeOfStage(attempt);
    assertThat(nodesIn(attempt)).as("the others' leases were renewed").isEqualTo(3);
  }

  @Test
  void aWorkerThatWakesTooLateToReturnDropsItsRowsAndMailAtOnce() {
    start(4);
    EpochWorkers attempt = underWay();
    node(2).process.pause(ofSeconds(5));
    timeOfStage(attempt);
    timeOfStage(attempt);

    cluster.network.pass(ofSeconds(4));
    assertThat(node(2).holdsData()).isFalse();
  }

  @Test
  void aSlowReceiverHoldsItsSendersBackAndNoHeapHoldsMoreThanItsShare() {
    start(4);
    int window = 4000;
    cluster.settings = new ExchangeSettings(24, 128, 1000, 1000, 16 * window);
    engine = cluster.elect();
    for (Node node : cluster.nodes) {
      node.heapBytes = 400_000;
      node.start();
    }
    EpochWorkers attempt = cluster.begin(engine);
    cluster.network.after(Duration.ofMillis(15), () -> node(3).process.pause(ofSeconds(2)));

    // Each node sends 2 MB.
    attempt.run(new Scatter(0, 10_000, 100, false, false));
    for (Node node : cluster.nodes) {
      assertThat(node.worker.bufferedBytes()).isLessThan(node.heapBytes / 3);
      assertThat(node.spilled()).isNotEmpty();
      assertThat(node.mostUnacknowledgedBytes).isBetween(1L, 400_000L);
    }
    assertThat(attempt.run(new Scatter(1, 0, 0, false, false)).get("received")).isEqualTo(80_000);
  }

  @Test
  void aSendersWindowInALargeGridIsItsShareOfARow() {
    ExchangeSettings settings = ExchangeSettings.STANDARD;

    assertThat(settings.windowBytes(1000)).isEqualTo(settings.inFlightBytes() / 32);
    assertThat(settings.windowBytes(2000)).isGreaterThanOrEqualTo(8 * settings.batchBytes());
  }

  @Test
  void progressMovesWhileTasksComputeAndStandsWhileTheyDoNot() {
    start(3);
    EpochWorkers attempt = underWay();
    assertThat(engine.remoteProgress()).isEmpty();
    cluster.nodes.forEach(node -> node.taskNanos = ofSeconds(20).toNanos());
    List<OptionalLong> seen = new ArrayList<>();
    for (int second : new int[] {5, 15, 25}) {
      cluster.network.after(ofSeconds(second), () -> seen.add(engine.remoteProgress()));
    }

    // A simulated task uses its CPU at its end, and each node has two.
    attempt.run(SCATTER);
    assertThat(seen.get(0)).isPresent().isEqualTo(seen.get(1));
    assertThat(seen.get(2)).isPresent().isNotEqualTo(seen.get(1));
  }

  @Test
  void noTaskOfTheNextAttemptRunsBesideOneOfAnEndedAttempt() {
    start(3);
    EpochWorkers ended = underWay();
    AtomicReference<Duration> waited = new AtomicReference<>();
    // The simulation has one thread, so the next attempt is driven from inside the old task.
    cluster.beforeTask =
        (node, task) -> {
          Duration began = cluster.network.now();
          cluster.beforeTask =
              (anyNode, anyTask) -> {
                waited.compareAndSet(null, cluster.network.now().minus(began));
                node.exit(KILLED);
              };
          cluster.begin(cluster.elect()).run(SCATTER);
        };
    failureOf(ended, SCATTER);
    assertThat(waited.get()).isBetween(ofSeconds(15), ofSeconds(16));
  }

  @Test
  void theSmallestWorkerSetsTheBudget() {
    cluster = new SimulatedCluster(1, 4, 8, folder);
    node(1).budget = new WorkerBudget(100, 4000, 16_000);
    node(3).budget = new WorkerBudget(200, 2000, 32_000);

    assertThat(cluster.elect().smallestBudget()).isEqualTo(new WorkerBudget(100, 2000, 16_000));
  }
}
