package coref.workers;

import static coref.workers.ResidentSimulationTest.resultOf;
import static org.assertj.core.api.Assertions.assertThat;

import coref.config.NodeAddress;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.InMemoryWorkers;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.Table;
import coref.dataflow.Workers;
import coref.replication.replicas.ReplicaPlan;
import coref.rpc.RpcMethod;
import coref.store.log.Cut;
import coref.store.snapshot.Manifest;
import coref.store.worker.EpochInput;
import coref.store.worker.EpochWorkers;
import coref.store.worker.MemoryBoundedWorkers;
import coref.workers.SimulatedCluster.Node;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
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
    // With no room for a loan, each task runs where it was assigned.
    cluster.nodes.forEach(node -> node.heapBytes = 0);
    cluster.network.pass(Duration.ofSeconds(2));
    try (EpochWorkers attempt = cluster.begin(engine)) {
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
  void aThirdOwnerRunsAShardWhoseServersAreBothStarved() {
    List<List<NodeAddress>> owners =
        Collections.nCopies(SHARDS, List.of(new NodeAddress("n6", 7000)));
    engine.setReplicaPlan(() -> new ReplicaPlan(1, List.of(), owners, false));
    cluster.nodes.get(0).slowness = 200;
    cluster.nodes.get(1).slowness = 200;
    assertThat(tasksOfAStage(3)).startsWith(0, 0);
  }

  /**
   * Runs stages of which the second finds the first node slow, and returns that one's time.
   *
   * @param onLoan is called on a borrower, before it runs the task
   */
  private Duration stageWithASlowNode(Consumer<Node> onLoan) {
    Node slow = cluster.nodes.get(0);
    cluster.beforeTask =
        (node, task) -> {
          if (task.shard() % NODES == 0 && !node.equals(slow)) {
            onLoan.accept(node);
          }
        };
    try (EpochWorkers attempt = cluster.begin(engine);
        InMemoryWorkers oneProcess = new InMemoryWorkers(SHARDS, 1)) {
      for (int number = 0; number < 4; number++) {
        slow.slowness = number == 1 ? 2 : 1;
        Stage stage = number < 3 ? new Scatter(number, 5, 16, true, false) : new Scatter.ListRows();
        assertThat(resultOf(attempt, stage)).isEqualTo(resultOf(oneProcess, stage));
      }
      return Duration.ofMillis(attempt.reports().get(1).millis());
    }
  }

  @Test
  void idleHoldersRunTheTasksThatASlowNodeHasNotBegun() {
    assertThat(stageWithASlowNode(borrower -> {})).isLessThan(Duration.ofMillis(7 * 200));
  }

  @Test
  void aStarvedNodeStaysIfItsBorrowersHaveTakenItsOtherTasks() {
    cluster.nodes.forEach(node -> node.taskNanos = Duration.ofSeconds(4).toNanos());
    cluster.nodes.get(3).slowness = 4;
    try (EpochWorkers attempt = cluster.begin(engine)) {
      attempt.run(new Scatter(0, 5, 16, true, false));

      assertThat(cluster.network.callsByMethod).containsKey(RpcMethod.PROGRESS);
      assertThat(engine.slow()).isEmpty();
      assertThat(attempt.reports().get(0).millis()).isLessThan(6 * 4000);
    }
  }

  @Test
  void aSlowNodeLeavesForLastATaskThatItsOnlyQuickPartnerCanBorrow() {
    for (int partner = 1; partner <= SHARDS / NODES; partner++) {
      start();
      Node quick = cluster.nodes.get(partner);
      cluster.nodes.forEach(node -> node.slowness = node.equals(quick) ? 1 : 2);
      List<Integer> begun = new ArrayList<>();
      cluster.beforeTask =
          (node, task) -> {
            if (node.equals(cluster.nodes.get(0))) {
              begun.add(task.shard());
            }
          };
      try (EpochWorkers attempt = cluster.begin(engine)) {
        attempt.run(new Scatter(0, 5, 16, true, false));
      }
      int shared = NODES * (partner - 1);
      assertThat(begun.subList(1, 3)).doesNotContain(shared);
    }
  }

  /** Gives each shard a row that is too large to lend on a small heap. */
  private record WriteLargeRow() implements Stage {
    static final Table TABLE = new Table(2, "large", Table.Kind.SCRATCH);

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      shard.put(TABLE, shard.sharding().firstKey(shard.index()), new byte[100_000]);
    }
  }

  /** Only the first node's shards read that row, so no borrower can foresee it. */
  private record ReadLargeRow() implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      long key = shard.sharding().firstKey(shard.index());
      if (shard.index() % NODES == 0 && shard.get(WriteLargeRow.TABLE, key) != null) {
        counters.add("found", 1);
      }
    }
  }

  @Test
  void aTaskIsLentWithoutTheWritesThatItDoesNotReadAndRunsAgainIfItDoes() {
    cluster.nodes.forEach(node -> node.heapBytes = 1 << 20);
    Node slow = cluster.nodes.get(0);
    try (EpochWorkers attempt = cluster.begin(engine)) {
      attempt.run(new WriteLargeRow());
      slow.slowness = 2;
      slow.tasksRun = 0;
      attempt.run(new Scatter(1, 0, 0, true, false));
      assertThat(slow.tasksRun).isLessThan(SHARDS / NODES);
      assertThat(attempt.run(new ReadLargeRow()).get("found")).isEqualTo(SHARDS / NODES);
    }
  }

  /** Replaces a row of 30 MB by another, as a load's longest stages do with many rows. */
  private record RewriteHugeRow() implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      long key = shard.sharding().firstKey(shard.index());
      byte[] before = shard.get(WriteLargeRow.TABLE, key);
      if (shard.index() % NODES == 0) {
        byte[] row = new byte[30 << 20];
        new Random(Arrays.hashCode(before)).nextBytes(row);
        shard.put(WriteLargeRow.TABLE, key, row);
        counters.add("hash", Arrays.hashCode(row));
      }
    }
  }

  @Test
  void aLongTaskIsLentThoughItAndItsResultTakeManyCalls() {
    cluster.nodes.forEach(node -> node.taskNanos = Duration.ofSeconds(2).toNanos());
    Node slow = cluster.nodes.get(0);
    try (EpochWorkers attempt = cluster.begin(engine);
        InMemoryWorkers oneProcess = new InMemoryWorkers(SHARDS, 1)) {
      for (int number = 0; number < 3; number++) {
        slow.slowness = number == 1 ? 2 : 1;
        assertThat(attempt.run(new RewriteHugeRow()).get("hash"))
            .isEqualTo(oneProcess.run(new RewriteHugeRow()).get("hash"));
      }
      assertThat(attempt.reports().get(1).millis()).isLessThan(13_000);
      assertThat(slow.mostUnacknowledgedBytes).isBetween(2L << 20, 9L << 20);
    }
  }

  @Test
  void aTaskIsNotLentIfMovingItTakesMoreCpuThanRunningIt() {
    try (EpochWorkers attempt = cluster.begin(engine)) {
      attempt.run(new RewriteHugeRow());
      cluster.nodes.forEach(node -> node.slowness = 5);
      cluster.nodes.get(0).slowness = 10;
      attempt.run(new RewriteHugeRow());
    }
    assertThat(cluster.network.callsByMethod)
        .containsKey(RpcMethod.BORROW)
        .doesNotContainKey(RpcMethod.LOAN);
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

  @Test
  void aTaskThatFailsOnItsBorrowerRunsOnItsRunner() {
    int[] loans = {0};
    stageWithASlowNode(
        borrower -> {
          loans[0]++;
          throw new IllegalStateException("this disk is bad");
        });
    assertThat(loans[0]).isPositive();
    assertThat(engine.slow()).isEmpty();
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
  void aTaskThatIsStarvedIsOvertakenByABorrowerButAHeavyOneIsLeftAlone() {
    assertThat(longTaskGetting(0.05)).isBetween(Duration.ofMillis(200), Duration.ofSeconds(1));
    start();
    assertThat(longTaskGetting(0.9)).isEqualTo(Duration.ofSeconds(3));
    assertThat(cluster.network.callsByMethod).doesNotContainKey(RpcMethod.RETURN);
  }

  @Test
  void aLenderDoesNotWaitForASlowBorrower() {
    Node lender = cluster.nodes.get(0);
    lender.slowness = 2;
    cluster.beforeTask =
        (node, task) -> {
          if (!node.equals(lender) && node.tasksBegun == SHARDS / NODES) {
            cluster.network.after(Duration.ZERO, () -> node.slowness = 20);
          }
        };
    try (EpochWorkers attempt = cluster.begin(engine)) {
      attempt.run(new Scatter(0, 5, 16, true, false));

      assertThat(cluster.network.callsByMethod).containsKey(RpcMethod.LOAN);
      assertThat(attempt.reports().get(0).millis()).isLessThan(9 * 200);
    }
  }

  @Test
  void aBorrowerThatDiesCostsOnlyTime() {
    stageWithASlowNode(
        borrower -> {
          cluster.beforeTask = (node, task) -> {};
          borrower.exit(SimulatedCluster.KILLED);
        });
    assertThat(cluster.nodes).anyMatch(node -> node.exits == 1);
  }

  @Test
  void whereMostWorkersAreColdAllTakeTheirShareAtOnce() {
    cluster.nodes.stream().skip(1).forEach(node -> node.cold = true);
    assertThat(tasksOfAStage(1)).containsOnly(4);
    assertThat(cluster.network.now()).isLessThan(Duration.ofSeconds(4));
  }
}
