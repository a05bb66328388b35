package coref.workers;

import static coref.workers.ResidentSimulationTest.resultOf;
import static org.assertj.core.api.Assertions.assertThat;

import coref.config.NodeAddress;
import coref.dataflow.InMemoryWorkers;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.replication.bookkeeper.naming.LedgerIds;
import coref.replication.replicas.DerivedCopies;
import coref.replication.replicas.ReplicaPlan;
import coref.store.log.Cut;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import coref.store.worker.EpochInput;
import coref.store.worker.EpochWorkers;
import coref.store.worker.MemoryBoundedWorkers;
import coref.workers.SimulatedCluster.Node;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which nodes run the tasks when some are cold or slow. */
class StragglersTest {
  private static final int NODES = 8;
  private static final int SHARDS = 4 * NODES;

  @TempDir Path folder;
  private SimulatedCluster cluster;
  private ResidentEngine engine;

  @BeforeEach
  void start() {
    cluster = new SimulatedCluster(1, NODES, SHARDS, folder);
    cluster.nodes.forEach(node -> node.taskNanos = Duration.ofMillis(200).toNanos());
    engine = cluster.elect();
  }

  /** How many tasks each node runs in the last stage of an epoch. */
  private List<Integer> tasksOfAStage(int stages) {
    return tasksOfAStage(stages, Manifest.empty(cluster.shards, 0));
  }

  private List<Integer> tasksOfAStage(int stages, Manifest base) {
    cluster.network.pass(Duration.ofSeconds(2));
    try (EpochWorkers attempt = engine.begin(base, 0)) {
      for (int number = 0; number < stages; number++) {
        cluster.nodes.forEach(node -> node.tasksRun = 0);
        attempt.run(new Scatter(number, 5, 16, true, false));
      }
    }
    return cluster.nodes.stream().map(node -> node.tasksRun).toList();
  }

  @Test
  void aWorkerGetsNoShardsUntilItIsWarm() {
    cluster.nodes.get(0).cold = true;
    assertThat(tasksOfAStage(1)).startsWith(0).allMatch(tasks -> tasks <= 5);
    cluster.nodes.get(0).cold = false;
    assertThat(tasksOfAStage(1)).containsOnly(4);
  }

  @Test
  void aLightPassDoesNotWaitForANodeWhoseHostIsCrowded() {
    Node crowded = cluster.nodes.get(3);
    crowded.stealPercent = 30;
    cluster.network.pass(Duration.ofSeconds(2));
    try (EpochWorkers attempt = engine.begin(Manifest.empty(SHARDS, 0), 100)) {
      Workers light = MemoryBoundedWorkers.light(attempt, 1 << 30, 6);
      light.run(new Scatter(0, 5, 16, true, false));
      crowded.process.pause(Duration.ofSeconds(1));
      light.run(new Scatter(1, 5, 16, true, false));
      assertThat(attempt.reports().get(1).millis()).isLessThan(500);
    }
    assertThat(crowded.tasksRun).isZero();
    assertThat(tasksOfAStage(1)).containsOnly(4);
  }

  @Test
  void aNodeThatWaitsForAStalledOneToTakeItsMailIsNotSlow() {
    cluster.nodes.forEach(node -> node.heapBytes = 0);
    Node light = cluster.nodes.get(1);
    light.taskNanos = Duration.ofMillis(10).toNanos();
    light.slowness = 30;
    try (EpochWorkers attempt = cluster.begin(engine)) {
      // All others have finished by then, and the light node has one task left.
      cluster.network.after(
          Duration.ofSeconds(1), () -> cluster.nodes.get(2).process.pause(Duration.ofSeconds(2)));
      attempt.run(new Scatter(0, 50, 16, true, false));
    }
    assertThat(engine.slow()).isEmpty();
  }

  @Test
  void aNodeThatSaysThatItStallsLeavesOnceThatHasCostEnough() {
    cluster.nodes.forEach(node -> node.taskNanos = Duration.ofMillis(1).toNanos());
    Node stalling = cluster.nodes.get(3);
    try (EpochWorkers attempt = cluster.begin(engine)) {
      stalling.cold = true;
      for (int number = 0; number < 12; number++) {
        stalling.process.pause(Duration.ofMillis(450));
        attempt.run(new Scatter(number, 5, 16, true, false));
      }
    }
    assertThat(engine.slow()).containsExactly("n3");
  }

  @Test
  void briefStallsOfOneNodeAfterAnotherDoNotLeaveThemAllOut() {
    cluster = new SimulatedCluster(1, 40, 160, folder);
    engine = cluster.elect();
    cluster.nodes.forEach(node -> node.heapBytes = 0);
    for (int epoch = 0; epoch < 5; epoch++) {
      Node stalled = cluster.nodes.get(8 * epoch);
      stalled.slowness = 40;
      try (EpochWorkers attempt = cluster.begin(engine)) {
        attempt.run(new Scatter(0, 5, 16, true, false));
      }
      stalled.slowness = 1;
    }
    assertThat(engine.slow()).hasSize(1);

    cluster.nodes.get(20).slowness = 200;
    tasksOfAStage(1);
    assertThat(engine.slow()).contains("n20");
  }

  @Test
  void aNodeWhoseSmallTasksHardlyGetOnLeavesWithinSeconds() {
    cluster.nodes.forEach(node -> node.taskNanos = Duration.ofMillis(5).toNanos());
    Node slow = cluster.nodes.get(3);
    slow.slowness = 2000;
    try (EpochWorkers attempt = cluster.begin(engine)) {
      // Its pings and mail take more CPU than the others' tasks.
      cluster.network.after(Duration.ofMillis(500), () -> slow.cpuNanos += 50_000_000);
      attempt.run(new Scatter(0, 5, 16, true, false));

      assertThat(attempt.reports().get(0).millis()).isLessThan(4000);
    }
    assertThat(engine.slow()).containsExactly("n3");
  }

  @Test
  void aSlowerNodeGetsFewerShardsUntilItHasRecovered() {
    cluster.nodes.get(0).taskNanos *= 2;
    tasksOfAStage(20);
    assertThat(tasksOfAStage(1)).startsWith(2).allMatch(tasks -> tasks <= 5);
    cluster.nodes.get(0).taskNanos /= 2;
    tasksOfAStage(40);
    assertThat(tasksOfAStage(1)).containsOnly(4);
  }

  private void startGridWhoseFirstNodeIsLeftOut() {
    cluster = new SimulatedCluster(1, 32, 128, folder);
    engine = cluster.elect();
    cluster.nodes.forEach(node -> node.taskNanos = Duration.ofMillis(200).toNanos());
    cluster.nodes.get(0).taskNanos *= 3;
    tasksOfAStage(30);
  }

  @Test
  void aNodeThatIsLeftOutAsSlowerTakesTheShardOfAPartnerThatStarves() {
    startGridWhoseFirstNodeIsLeftOut();
    cluster.nodes.get(1).slowness = 200;

    assertThat(tasksOfAStage(100)).startsWith(1, 0);
  }

  @Test
  void aFarSlowerNodeOfAGridIsListedAndNotTriedAgainInTheNextPasses() {
    startGridWhoseFirstNodeIsLeftOut();
    for (int pass = 0; pass < 4; pass++) {
      assertThat(tasksOfAStage(20)).startsWith(0);
    }
    assertThat(engine.slow()).containsExactly("n0");

    cluster.nodes.get(0).taskNanos /= 3;
    tasksOfAStage(20);
    assertThat(tasksOfAStage(1).get(0)).isPositive();
    assertThat(engine.slow()).isEmpty();
  }

  @Test
  void aSuccessorKnowsWhichNodesAreSlower() {
    cluster.nodes.get(0).taskNanos *= 2;
    tasksOfAStage(20);
    cluster.network.pass(Duration.ofSeconds(2));
    cluster.distributor.kill();
    engine = cluster.elect();
    assertThat(tasksOfAStage(1)).startsWith(2);
  }

  @Test
  void aSuccessorGivesNoShardToANodeThatItsPredecessorHasJustLeftOut() {
    List<List<NodeAddress>> owners =
        Collections.nCopies(SHARDS, List.of(new NodeAddress("n6", 7000)));
    cluster.plan = new ReplicaPlan(1, List.of(), owners, false);
    Node slow = cluster.nodes.get(1);
    slow.slowness = 200;
    cluster.nodes.forEach(node -> node.heapBytes = 0);
    engine.keepForSuccessor(new EpochInput(0, List.of(Cut.EMPTY), 0, 0, 0));
    cluster.begin(engine).run(new Scatter(0, 5, 16, true, false));
    cluster.distributor.kill();
    cluster.nodes.get(0).process.kill();
    slow.start(); // As if it had yet to be told how slow it is.
    slow.tasksBegun = 0;

    engine = cluster.elect();
    engine.keepForSuccessor(engine.unfinished().orElseThrow());
    EpochWorkers attempt = cluster.begin(engine);
    attempt.run(new Scatter(0, 5, 16, true, false));

    assertThat(slow.tasksBegun).isZero();
    assertThat(attempt.reports().get(0).cores()).isEqualTo(NODES - 2);
  }

  @Test
  void aSuccessorPrefersAColdHolderToOneThatHasStarved() {
    List<NodeAddress> third = List.of(new NodeAddress("n6", 7000));
    cluster.plan = new ReplicaPlan(1, List.of(), Collections.nCopies(SHARDS, third), false);
    Node slow = cluster.nodes.get(1);
    slow.slowness = 200;
    cluster.nodes.get(6).cold = true;
    engine.keepForSuccessor(new EpochInput(0, List.of(Cut.EMPTY), 0, 0, 0));
    cluster.begin(engine).run(new Scatter(0, 5, 16, true, false));
    cluster.distributor.kill();
    cluster.nodes.get(0).process.kill();

    engine = cluster.elect();
    engine.keepForSuccessor(engine.unfinished().orElseThrow());
    EpochWorkers attempt = cluster.begin(engine);
    attempt.run(new Scatter(0, 5, 16, true, false));

    assertThat(attempt.reports().get(0).millis()).isLessThan(2000);
    assertThat(cluster.nodes.get(6).tasksRun).isPositive();
  }

  @Test
  void aNodeThatAsksToBeSparedTakesNoShardThatABusyHolderCanTake() {
    cluster = new SimulatedCluster(1, NODES, 8 * SHARDS, folder);
    List<NodeAddress> third = List.of(new NodeAddress("n6", 7000), new NodeAddress("n7", 7000));
    cluster.plan = new ReplicaPlan(1, List.of(), Collections.nCopies(8 * SHARDS, third), false);
    cluster.nodes.get(1).cold = true;
    EpochWorkers attempt = cluster.begin(cluster.elect());
    attempt.run(new Scatter(0, 5, 16, true, false));
    cluster.nodes.get(0).process.kill();
    attempt.run(new Scatter(1, 5, 16, true, false));

    assertThat(cluster.nodes.get(1).tasksRun).isZero();
  }

  @Test
  void oneLongStageDoesNotMakeANodeSlow() {
    cluster.nodes.forEach(node -> node.taskNanos = Duration.ofSeconds(3).toNanos());
    tasksOfAStage(20);
    cluster.nodes.get(0).taskNanos *= 2;
    tasksOfAStage(1);
    assertThat(tasksOfAStage(1)).containsOnly(4);
  }

  @Test
  void aStarvedNodeComesBackWithOneShard() {
    cluster.nodes.get(0).slowness = 200;
    tasksOfAStage(3);
    cluster.nodes.get(0).slowness = 1;
    cluster.network.pass(Duration.ofMinutes(2));
    assertThat(tasksOfAStage(1)).startsWith(1);
  }

  @Test
  void aShardStaysWithTheOnlyCopyOfItsRebuiltTablesUntilTheyArePublished() {
    Map<Integer, Node> runners = new HashMap<>();
    cluster.beforeTask = (node, task) -> runners.put(task.shard(), node);
    Map<Integer, Node> holders = new HashMap<>();
    List<List<Segment>> stacks = new ArrayList<>();
    for (int shard = 0; shard < SHARDS; shard++) {
      holders.put(shard, cluster.nodes.get(SimulatedCluster.secondHolder(shard, NODES)));
      Node standIn = cluster.nodes.get(shard % NODES);
      stacks.add(List.of(derivedOn(holders.get(shard), 1, 900), derivedOn(standIn, 1, 100)));
    }
    Manifest rebuilt = Manifest.empty(SHARDS, 0).withSegments(stacks);
    cluster.nodes.get(0).slowness = 200;
    cluster.nodes.get(1).slowness = 3;
    cluster.nodes.get(2).cold = true;

    for (int pass = 0; pass < 4; pass++) {
      tasksOfAStage(3, rebuilt);
      assertThat(runners).isEqualTo(holders);
      engine = pass == 2 ? cluster.elect() : engine;
    }

    Manifest published =
        Manifest.empty(SHARDS, 0)
            .withSegments(
                Collections.nCopies(SHARDS, List.of(derivedOn(cluster.nodes.get(2), 0, 900))));
    assertThat(tasksOfAStage(1, published).get(2)).as("of the cold worker").isLessThan(4);
  }

  private static Segment derivedOn(Node node, long epoch, long bytes) {
    List<String> replicas = List.of(node.name + ":7000");
    long blob = LedgerIds.blob(epoch, bytes);
    return new Segment(TableFamily.DIRECTORY, blob, bytes, 0, 0, 0, 1, replicas);
  }

  @Test
  void tablesThatAreWrittenOnceAreSpreadEvenlyWhateverTheSpeeds() {
    cluster.nodes.get(0).taskNanos *= 2;
    tasksOfAStage(40);
    assertThat(tasksOfAStage(1).get(0)).isLessThan(4);
    cluster.plan = cluster.plan.with(DerivedCopies.TWO.writtenOnce());
    assertThat(tasksOfAStage(1)).containsOnly(4);
  }

  @Test
  void aThirdOwnerRunsAShardWhoseServersAreBothStarved() {
    List<List<NodeAddress>> owners =
        Collections.nCopies(SHARDS, List.of(new NodeAddress("n6", 7000)));
    engine.setReplicaPlan(() -> new ReplicaPlan(1, List.of(), owners, false));
    cluster.nodes.get(0).slowness = 200;
    cluster.nodes.get(1).slowness = 200;
    assertThat(tasksOfAStage(3)).startsWith(0, 0);
  }

  @Test
  void tasksThatWaitForTheStorageShareACoreIfTheirMemoryAllows() {
    assertThat(millisOfAWaitingStage()).isLessThan(2 * 200);
    cluster.nodes.forEach(node -> node.heapBytes = 1 << 20);
    assertThat(millisOfAWaitingStage()).isGreaterThanOrEqualTo(4 * 200);
  }

  private long millisOfAWaitingStage() {
    try (EpochWorkers attempt = cluster.begin(engine)) {
      attempt.run(new Scatter(0, 100, 1000, true, false));
      attempt.run(new Scatter.ListRows());
      return attempt.reports().get(1).millis();
    }
  }

  /**
   * Runs a pass in which one task goes on for three seconds with this share of its core, unless it
   * is interrupted. Returns for how long it did. The other processes go on from inside that task.
   */
  private Duration longTaskGetting(double share) {
    Node slow = cluster.nodes.get(0);
    Duration step = Duration.ofNanos(10_000);
    Duration[] ran = {Duration.ZERO};
    try (EpochWorkers attempt = cluster.begin(engine);
        InMemoryWorkers oneProcess = new InMemoryWorkers(SHARDS, 1)) {
      for (int number = 0; number < 4; number++) {
        int last = slow.tasksBegun + (number == 1 ? SHARDS / NODES : -1);
        cluster.beforeTask =
            (node, task) -> {
              while (node.equals(slow) && node.tasksBegun == last && ran[0].toSeconds() < 3) {
                if (Thread.currentThread().isInterrupted()) {
                  throw new CancellationException();
                }
                cluster.network.pass(step);
                ran[0] = ran[0].plus(step);
                slow.cpuNanos += (long) (share * step.toNanos());
              }
            };
        Stage stage = number < 3 ? new Scatter(number, 5, 16, true, false) : new Scatter.ListRows();
        assertThat(resultOf(attempt, stage)).isEqualTo(resultOf(oneProcess, stage));
      }
    }
    return ran[0];
  }

  @Test
  void aHeavyTaskThatGetsItsCpuIsLeftAlone() {
    assertThat(longTaskGetting(0.9)).isEqualTo(Duration.ofSeconds(3));
    assertThat(engine.slow()).isEmpty();
  }

  @Test
  void whereMostWorkersAreColdAllTakeTheirShareAtOnce() {
    cluster.nodes.stream().skip(1).forEach(node -> node.cold = true);
    assertThat(tasksOfAStage(1)).containsOnly(4);
    assertThat(cluster.network.now()).isLessThan(Duration.ofSeconds(4));
  }
}
