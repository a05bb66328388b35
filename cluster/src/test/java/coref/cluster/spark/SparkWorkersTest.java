package coref.cluster.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.inference.stage.Mail;
import coref.inference.stage.Shard;
import coref.inference.stage.Stage;
import coref.inference.stage.Tally;
import coref.store.Manifest;
import coref.store.epoch.EpochWorkers;
import coref.store.epoch.PoolWorkers;
import coref.store.epoch.Site;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real executors, which fail in the middle of an epoch. The thread pool says what is right. */
@Timeout(180)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SparkWorkersTest {
  private static final int NODES = 3;
  private static final int CORES = 2;
  private static final int SHARDS = 12;
  private static final int STAGES = 6;
  private static final int FAULTY_STAGE = 3;
  private static final Stage GOSSIP = new Gossip(200);
  private static final Manifest BASE = Manifest.empty(SHARDS, 0);

  @TempDir static Path dir;
  private static SparkRig rig;
  private static List<Map<String, Long>> expected;

  private enum Fault {
    KILLED,
    ENDLESS,
    THROWS
  }

  /** Gossip, but for a fault whenever it runs on one of the victims. */
  private record Faulty(Fault fault, Set<String> victims) implements Stage {
    @Override
    public void run(Shard shard, Mail mail, Tally tally) {
      GOSSIP.run(shard, mail, tally);
      if (victims.contains(Worker.ofThisProcess().node())) {
        try {
          switch (fault) {
            case KILLED -> Runtime.getRuntime().halt(1);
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

  /** Gossip, but on node_1 a task makes a file and then never ends. */
  private record Announced(String file) implements Stage {
    @Override
    public void run(Shard shard, Mail mail, Tally tally) {
      if (Worker.ofThisProcess().node().equals("node_1")) {
        try {
          Files.writeString(Path.of(file), "");
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
      new Faulty(Fault.ENDLESS, Set.of("node_1")).run(shard, mail, tally);
    }
  }

  @BeforeAll
  static void start() throws IOException {
    Site site = SparkRig.localSite(dir.resolve("pool"), SHARDS);
    try (PoolWorkers pool = new PoolWorkers(site, 1)) {
      expected = epoch(pool, GOSSIP);
    }
    site.segments().close();
    site.storage().close();
    rig =
        new SparkRig(
            dir,
            NODES,
            CORES,
            SHARDS,
            Map.of("spark.coref.executorWait", "3s", "spark.log.level", "OFF"));
  }

  @BeforeEach
  void awaitExecutors() throws Exception {
    rig.startExecutors("-XX:TieredStopAtLevel=1");
  }

  @AfterAll
  static void stop() {
    rig.close();
  }

  @Test
  @Order(1)
  void anEpochGivesTheThreadPoolsTalliesAndLeavesNoShuffleFile() throws Exception {
    try (EpochWorkers workers = rig.driver.begin(BASE, 0)) {
      workers.run(GOSSIP);
      assertThat(shuffleFiles()).isNotEmpty();
      assertThat(workers.reports())
          .singleElement()
          .satisfies(report -> assertThat(report.bytesSent()).isEqualTo(SHARDS * 200 * Long.BYTES));
      for (int stage = 1; stage < STAGES; stage++) {
        workers.run(GOSSIP);
      }
      // One that is silent at the end of an epoch keeps its files until its next task.
      awaitExecutors();
    }
    while (!shuffleFiles().isEmpty()) {
      Thread.sleep(100);
    }
    assertThat(epoch(rig.driver, GOSSIP)).isEqualTo(expected);
  }

  @Test
  @Order(2)
  void aTaskThatNeverEndsIsOvertakenOnTheSecondHolders() throws Exception {
    assertThat(epoch(rig.driver, new Faulty(Fault.ENDLESS, Set.of("node_2")))).isEqualTo(expected);
  }

  @Test
  @Order(3)
  void withOneHopAPausedExecutorChangesNothingAndComesBack() throws Exception {
    pauseInATask(dir.resolve("in-one-hop"));
  }

  @Test
  @Order(4)
  void withOneHopAKilledExecutorChangesNothing() throws Exception {
    Process victim = rig.executors().get("node_2");
    while (victim.isAlive()) {
      assertThat(epoch(rig.driver, new Faulty(Fault.KILLED, Set.of("node_2")))).isEqualTo(expected);
    }
    rig.forget("node_2");
  }

  /** The tests after this one have mail go in two hops. */
  @Test
  @Order(5)
  void theSameProcessesServeTheNextDriver() throws Exception {
    rig.driver.begin(BASE, 0).run(new Gossip(7));
    Map<String, Process> before = rig.executors();

    rig.replaceDriver(Map.of("spark.coref.twoHopsAbove", "1"));
    awaitExecutors();

    assertThat(rig.executors()).isEqualTo(before);
    assertThat(shuffleFiles()).isEmpty();
    assertThat(epoch(rig.driver, GOSSIP)).isEqualTo(expected);
  }

  @Test
  @Order(6)
  void anExecutorThatIsPausedInATaskChangesNothingAndComesBack() throws Exception {
    pauseInATask(dir.resolve("in-two-hops"));
  }

  @Test
  @Order(7)
  void aStageThatFailsEverywhereFailsTheEpochWithItsCause() throws Exception {
    Stage broken = new Faulty(Fault.THROWS, Set.of("node_0", "node_1", "node_2"));
    assertThatThrownBy(() -> epoch(rig.driver, broken))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("No space left");
    assertThat(epoch(rig.driver, GOSSIP)).isEqualTo(expected);
  }

  @Test
  @Order(8)
  void theLossOfBothHoldersOfAShardChangesNothing() throws Exception {
    assertThat(epoch(rig.driver, new Faulty(Fault.KILLED, Set.of("node_1", "node_2"))))
        .isEqualTo(expected);
  }

  private void pauseInATask(Path inTask) throws Exception {
    FutureTask<List<Map<String, Long>>> epoch = null;
    while (!Files.exists(inTask)) {
      // An epoch passes over an executor that happens to be silent.
      if (epoch == null || epoch.isDone()) {
        assertThat(epoch == null ? expected : epoch.get()).isEqualTo(expected);
        epoch = new FutureTask<>(() -> epoch(rig.driver, new Announced(inTask.toString())));
        new Thread(epoch).start();
      }
      Thread.sleep(5);
    }
    rig.signal("node_1", "STOP");
    try {
      assertThat(epoch.get()).isEqualTo(expected);
    } finally {
      rig.signal("node_1", "CONT");
    }

    awaitExecutors();
    assertThat(epoch(rig.driver, GOSSIP)).isEqualTo(expected);
  }

  private static List<Map<String, Long>> epoch(EpochWorkers.Factory factory, Stage middle)
      throws IOException {
    List<Map<String, Long>> tallies = new ArrayList<>();
    try (EpochWorkers workers = factory.begin(BASE, 0)) {
      for (int stage = 0; stage < STAGES; stage++) {
        tallies.add(workers.run(stage == FAULTY_STAGE ? middle : GOSSIP).sums());
      }
    }
    return tallies;
  }

  private static List<Path> shuffleFiles() throws IOException {
    try (Stream<Path> files = Files.walk(dir)) {
      return files.filter(file -> file.getFileName().toString().startsWith("shuffle_")).toList();
    } catch (UncheckedIOException deletedMeanwhile) {
      return shuffleFiles();
    }
  }
}
