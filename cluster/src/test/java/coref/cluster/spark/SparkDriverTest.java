package coref.cluster.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.cluster.config.NodeConfig;
import coref.cluster.config.NodePort;
import coref.cluster.process.JvmOptions;
import coref.inference.dataflow.Counters;
import coref.inference.dataflow.Exchange;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.spark.StageFailedException;
import coref.store.snapshot.Manifest;
import coref.store.worker.EpochWorkers;
import coref.store.worker.TaskEnvironment;
import coref.store.worker.ThreadPoolWorkers;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.cluster.CoarseGrainedSchedulerBackend;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Real executors, which fail in the middle of an epoch. The thread pool says what is right. */
@EnabledOnOs(OS.LINUX)
@Timeout(180)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Tag("slow")
class SparkDriverTest {
  private static final int NODES = 3;
  private static final int CORES = 2;
  private static final int SHARDS = 12;
  private static final int STAGES = 6;
  private static final int FAULTY_STAGE = 3;
  private static final Stage GOSSIP = new ChainedHashStage(200);

  /** A key, a length and the key again. */
  private static final int MESSAGE_BYTES = 2 * Long.BYTES + 1;

  private static final Manifest BASE = Manifest.empty(SHARDS, 0);

  @TempDir static Path dir;
  private static SparkTestCluster fixture;
  private static List<Map<String, Long>> expected;

  private enum Fault {
    KILLED,
    OUT_OF_MEMORY,
    SLOW,
    ENDLESS,
    THROWS
  }

  /** Gossip, but for a fault whenever it runs on one of the victims. */
  private record FaultyStage(Fault fault, Set<String> victims, String folder) implements Stage {
    FaultyStage(Fault fault, Set<String> victims) {
      this(fault, victims, String.valueOf(dir));
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      GOSSIP.run(shard, exchange, counters);
      if (victims.contains(NodeExecutor.ofThisProcess().node())) {
        try {
          switch (fault) {
            case KILLED -> {
              Files.write(Path.of(folder, "halted-" + ProcessHandle.current().pid()), new byte[0]);
              Runtime.getRuntime().halt(1);
            }
            case OUT_OF_MEMORY -> counters.addPayload(new byte[Integer.MAX_VALUE - 8]);
            case SLOW -> Thread.sleep(200);
            case ENDLESS -> {
              while (true) {
                Thread.sleep(10);
              }
            }
            case THROWS -> throw new IOException("No space left on device");
          }
        } catch (IOException | InterruptedException e) {
          throw new IllegalStateException(e);
        }
      }
    }
  }

  /** Gossip, but on node_1 no task ends, and the first to make the file stops its own process. */
  private record PausingStage(String file) implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      try {
        if (NodeExecutor.ofThisProcess().node().equals("node_1")
            && new File(file).createNewFile()) {
          SparkTestCluster.signal(ProcessHandle.current(), "STOP");
        }
      } catch (IOException | InterruptedException e) {
        throw new IllegalStateException(e);
      }
      new FaultyStage(Fault.ENDLESS, Set.of("node_1")).run(shard, exchange, counters);
    }
  }

  private record ReportNodeStage() implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      counters.add(NodeExecutor.ofThisProcess().node(), 1);
    }
  }

  @BeforeAll
  static void start() throws IOException {
    TaskEnvironment environment = SparkTestCluster.localSite(dir.resolve("pool"), SHARDS);
    try (ThreadPoolWorkers pool = new ThreadPoolWorkers(environment, 1)) {
      expected = epoch(pool, GOSSIP);
    }
    environment.segments().close();
    environment.storage().close();
    fixture =
        new SparkTestCluster(
            dir,
            NODES,
            CORES,
            SHARDS,
            Map.of(
                "executor-java-options",
                JvmOptions.QUICK_COMPILER_ONLY,
                "spark.log.level",
                "OFF",
                "spark.ui.filters",
                "",
                "spark.excludeOnFailure.timeout",
                "3s",
                "spark.coref.maxPiggyback",
                "0",
                "spark.coref.executorWait",
                "3s"));
  }

  @BeforeEach
  void awaitExecutors() throws Exception {
    fixture.awaitExecutors();
  }

  @AfterAll
  static void stop() {
    fixture.close();
  }

  @Test
  @Order(1)
  void anEpochGivesTheThreadPoolsTalliesAndLeavesNoShuffleFile() throws Exception {
    try (EpochWorkers workers = fixture.driver.begin(BASE, 0)) {
      workers.run(GOSSIP);
      assertThat(shuffleFiles()).isNotEmpty();
      assertThat(workers.reports())
          .singleElement()
          .satisfies(
              report -> assertThat(report.bytesSent()).isEqualTo(SHARDS * 200 * MESSAGE_BYTES));
      for (int stage = 1; stage < STAGES; stage++) {
        workers.run(GOSSIP);
      }
      // None has been given up, which would change no tally.
      for (Set<String> used = new HashSet<>(); used.size() < NODES; ) {
        used.addAll(workers.run(new ReportNodeStage()).sums().keySet());
      }
    }
    awaitNoShuffleFiles();
    assertThat(epoch(fixture.driver, GOSSIP)).isEqualTo(expected);
  }

  @Test
  @Order(2)
  void aTaskThatIsSlowOrNeverEndsIsRelievedByTheSecondHolders() throws Exception {
    assertThat(epoch(fixture.driver, new FaultyStage(Fault.SLOW, Set.of("node_0"))))
        .isEqualTo(expected);
    assertThat(epoch(fixture.driver, new FaultyStage(Fault.ENDLESS, Set.of("node_2"))))
        .isEqualTo(expected);
  }

  @Test
  @Order(3)
  void withOneHopAPausedExecutorChangesNothingAndComesBack() throws Exception {
    pauseInATask(dir.resolve("in-one-hop"));
  }

  @Test
  @Order(4)
  void withOneHopAKilledExecutorChangesNothing() throws Exception {
    ProcessHandle victim = fixture.executor("node_2");
    while (victim.isAlive()) {
      assertThat(epoch(fixture.driver, new FaultyStage(Fault.KILLED, Set.of("node_2"))))
          .isEqualTo(expected);
    }
    requireHaltedInATask(victim);
  }

  /** As when Spark's request to replace it is lost. Tasks have failed by now, but no stage. */
  @Test
  @Order(5)
  void anExecutorThatSparkHasMarkedForRemovalIsReplaced() throws Exception {
    String node = fixture.driver.slow().contains("node_1") ? "node_0" : "node_1";
    ProcessHandle victim = fixture.executor(node);
    List<String> arguments =
        List.of(Files.readString(Path.of("/proc/" + victim.pid() + "/cmdline")).split("\0"));
    // Its last report of work would put the verdict off.
    Thread.sleep(2_500);
    var spark = (CoarseGrainedSchedulerBackend) SparkContext.getOrCreate().schedulerBackend();
    synchronized (spark) {
      spark
          .executorsPendingToRemove()
          .put(arguments.get(arguments.indexOf("--executor-id") + 1), true);
    }
    while (victim.isAlive()) {
      assertThat(epoch(fixture.driver, GOSSIP)).isEqualTo(expected);
    }
  }

  /** The tests after this one have mail go in two hops, and treat the master as an operator's. */
  @Test
  @Order(6)
  void aPausedDriverLosesItsExecutorsToItsSuccessor() throws Exception {
    fixture.driver.begin(BASE, 0).run(new ChainedHashStage(7));
    fixture.driver.close();
    SparkTestCluster.signal(fixture.startOtherDriver(), "STOP");

    NodeConfig node = fixture.node(0);
    String ofMaster = SparkSettings.forDaemon(node).get("spark.authenticate.secret");
    Path secret = Files.writeString(dir.resolve("spark-secret"), ofMaster);
    fixture.startDriver(
        Map.of(
            "spark.coref.twoHopsAbove", "1",
            "spark.coref.shardsPerRelay", "1",
            "spark.master", "spark://" + node.address().hostAndPort(NodePort.SPARK_MASTER),
            "spark.coref.masterPages",
                "http://" + node.address().hostAndPort(NodePort.MASTER_PAGES),
            "spark.authenticate.secret.file", secret.toString(),
            "spark.network.crypto.enabled", "true",
            "spark.network.crypto.authEngineVersion", "2",
            "spark.network.crypto.cipher", "AES/GCM/NoPadding",
            "spark.executor.defaultJavaOptions", JvmOptions.QUICK_COMPILER_ONLY));
    awaitExecutors();

    awaitNoShuffleFiles();
    assertThat(epoch(fixture.driver, GOSSIP)).isEqualTo(expected);
  }

  @Test
  @Order(7)
  void anExecutorThatIsPausedInATaskChangesNothingAndComesBack() throws Exception {
    pauseInATask(dir.resolve("in-two-hops"));
  }

  @Test
  @Order(8)
  void aStageThatFailsEverywhereFailsTheEpochWithItsCause() throws Exception {
    Stage broken = new FaultyStage(Fault.THROWS, Set.of("node_0", "node_1", "node_2"));
    assertThatThrownBy(() -> epoch(fixture.driver, broken))
        .isInstanceOf(StageFailedException.class)
        .hasMessageContaining("No space left");
    assertThat(fixture.driver.hasSharedFault()).isTrue();
    assertThat(epoch(fixture.driver, GOSSIP)).isEqualTo(expected);
  }

  @Test
  @Order(9)
  void theLossOfBothHoldersOfAShardChangesNothing() throws Exception {
    Set<String> holders = Set.copyOf(fixture.placement.servingNodes(1));
    List<ProcessHandle> victims;
    // An epoch passes over an executor that Spark has excluded.
    do {
      awaitExecutors();
      victims = holders.stream().map(fixture::executor).toList();
      assertThat(epoch(fixture.driver, new FaultyStage(Fault.KILLED, holders))).isEqualTo(expected);
    } while (victims.stream().anyMatch(ProcessHandle::isAlive));
    victims.forEach(SparkDriverTest::requireHaltedInATask);
  }

  @Test
  @Order(10)
  void aStageThatFailsOnOneNodeRunsOnTheOthers() throws Exception {
    assertThat(epoch(fixture.driver, new FaultyStage(Fault.THROWS, Set.of("node_0"))))
        .isEqualTo(expected);
  }

  @Test
  @Order(11)
  void aShardGoesToAThirdNodeWhenBothItsHoldersDisksAreFull() throws Exception {
    Set<String> holders = Set.copyOf(fixture.placement.servingNodes(0));
    assertThat(epoch(fixture.driver, new FaultyStage(Fault.THROWS, holders))).isEqualTo(expected);
  }

  @Test
  @Order(12)
  void aStageThatKeepsRunningOutOfMemoryFailsTheEpochWithItsCause() throws Exception {
    Stage greedy = new FaultyStage(Fault.OUT_OF_MEMORY, Set.of("node_0", "node_1", "node_2"));
    assertThatThrownBy(() -> epoch(fixture.driver, greedy))
        .isInstanceOf(StageFailedException.class)
        .hasMessageContaining("ran out of memory");
    assertThat(epoch(fixture.driver, GOSSIP)).isEqualTo(expected);
  }

  /** Spark may begin a third run before it hears of the cancellation. That run would never end. */
  @Test
  @Order(13)
  void aBugThatShowsOnTwoExecutorsDoesNotWaitForAThird() throws Exception {
    String runs = Files.createDirectory(dir.resolve("runs")).toString();
    String nodes = Files.createDirectory(dir.resolve("nodes-that-threw")).toString();
    Stage endless = new FaultyStage(Fault.ENDLESS, Set.of("node_0", "node_1", "node_2"));
    Stage buggy =
        (shard, exchange, counters) -> {
          if (shard.index() == 0) {
            if (new File(runs, "first").mkdir() || new File(runs, "second").mkdir()) {
              new File(nodes, NodeExecutor.ofThisProcess().node()).mkdir();
              throw new ArithmeticException("a bug");
            }
            endless.run(shard, exchange, counters);
          }
        };
    assertThatThrownBy(() -> epoch(fixture.driver, buggy))
        .hasMessageContaining("a bug")
        .hasCauseInstanceOf(ArithmeticException.class);
    assertThat(new File(nodes).list()).hasSize(2);
  }

  @Test
  @Order(14)
  void aStageMakesProgressWhileItsTasksComputeAndNotOtherwise() throws Exception {
    String go = dir.resolve("go").toString();
    Stage computingThenBlocked =
        (shard, exchange, counters) -> {
          try {
            while (!new File(go).exists()) {
              Thread.sleep(10);
            }
            Thread.sleep(Long.MAX_VALUE);
          } catch (InterruptedException e) {
            throw new IllegalStateException(e);
          }
        };
    assertThat(fixture.driver.remoteProgress()).isEmpty();
    try (EpochWorkers workers = fixture.driver.begin(BASE, 0)) {
      Thread loop = new Thread(new FutureTask<>(() -> workers.run(computingThenBlocked)));
      loop.start();
      while (fixture.driver.remoteProgress().isEmpty()) {
        Thread.sleep(10);
      }
      long before = fixture.driver.remoteProgress().orElseThrow();
      // More than the tasks' beginnings account for.
      while (fixture.driver.remoteProgress().orElseThrow() <= before + NODES) {
        Thread.sleep(50);
      }
      Files.createFile(Path.of(go));
      do {
        before = fixture.driver.remoteProgress().orElseThrow();
        Thread.sleep(2_500);
      } while (fixture.driver.remoteProgress().orElseThrow() != before);
      loop.interrupt();
      loop.join();
    }
  }

  /** The executors of that second application could fetch no stage from this driver. */
  @Test
  @Order(15)
  void aDriverThatWasRegisteredTwiceIsGivenUp() throws Exception {
    assertThat(fixture.driver.isStopped()).isFalse();
    new NodePlugin()
        .driverPlugin()
        .receive(new NodePlugin.ExecutorReady("0", "node0", "app-second"));
    assertThat(fixture.driver.isStopped()).isTrue();
  }

  private static void requireHaltedInATask(ProcessHandle executor) {
    assertThat(dir.resolve("halted-" + executor.pid())).exists();
  }

  /** Goes on until node_1 has been paused from inside a stage to the end of its epoch. */
  private void pauseInATask(Path inTask) throws Exception {
    ProcessHandle victim = fixture.executor("node_1");
    for (AtomicBoolean paused = new AtomicBoolean(); !paused.get(); ) {
      Files.deleteIfExists(inTask);
      try {
        Stage pausing = new PausingStage(inTask.toString());
        assertThat(
                epoch(
                    fixture.driver, pausing, () -> paused.set(SparkTestCluster.isStopped(victim))))
            .isEqualTo(expected);
        assertThat(paused.get() || victim.isAlive())
            .as("the stage ends before Spark has killed the paused executor")
            .isTrue();
      } finally {
        if (paused.get() || Files.exists(inTask)) {
          while (victim.isAlive() && !SparkTestCluster.isStopped(victim)) {
            Thread.sleep(5);
          }
          SparkTestCluster.signal(victim, "CONT");
        }
      }
    }
    awaitExecutors();
    assertThat(epoch(fixture.driver, GOSSIP)).isEqualTo(expected);
  }

  private static List<Map<String, Long>> epoch(EpochWorkers.Factory factory, Stage middle)
      throws IOException {
    return epoch(factory, middle, () -> {});
  }

  private static List<Map<String, Long>> epoch(
      EpochWorkers.Factory factory, Stage middle, Runnable afterMiddle) throws IOException {
    List<Map<String, Long>> tallies = new ArrayList<>();
    try (EpochWorkers workers = factory.begin(BASE, 0)) {
      for (int stage = 0; stage < STAGES; stage++) {
        tallies.add(workers.run(stage == FAULTY_STAGE ? middle : GOSSIP).sums());
        if (stage == FAULTY_STAGE) {
          afterMiddle.run();
        }
      }
    }
    return tallies;
  }

  private static void awaitNoShuffleFiles() throws IOException, InterruptedException {
    while (!shuffleFiles().isEmpty()) {
      Thread.sleep(100);
    }
  }

  private static List<Path> shuffleFiles() throws IOException {
    try (Stream<Path> files = Files.walk(dir)) {
      return files.filter(file -> file.getFileName().toString().startsWith("shuffle_")).toList();
    } catch (UncheckedIOException deletedMeanwhile) {
      return shuffleFiles();
    }
  }
}
