package coref.cluster.spark;

import static java.nio.charset.StandardCharsets.UTF_8;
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
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Real executors, which fail in the middle of an epoch. The thread pool says what is right. */
@Timeout(180)
class SparkWorkersTest {
  private static final int NODES = 3;
  private static final int SHARDS = 6;
  private static final int STAGES = 6;
  private static final int FAULTY_STAGE = 3;
  private static final Stage GOSSIP = new Gossip(200);
  private static final Manifest BASE = Manifest.empty(SHARDS, 0);

  @TempDir static Path dir;
  private static SparkRig rig;
  private static List<Map<String, Long>> expected;

  /** A small epoch has a task for each core, and a large one for each shard. */
  enum Size {
    SMALL(0),
    LARGE(1_000_000);

    final long mentions;

    Size(long mentions) {
      this.mentions = mentions;
    }
  }

  private enum Fault {
    KILLED,
    PAUSED,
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
            case PAUSED ->
                new ProcessBuilder("sh", "-c", "kill -STOP " + ProcessHandle.current().pid())
                    .start()
                    .waitFor();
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

  private record WhereAmI() implements Stage {
    @Override
    public void run(Shard shard, Mail mail, Tally tally) {
      tally.note(Worker.ofThisProcess().node().getBytes(UTF_8));
    }
  }

  @BeforeAll
  static void start() throws IOException {
    Site site = SparkRig.localSite(dir.resolve("pool"), SHARDS);
    try (PoolWorkers pool = new PoolWorkers(site, 1)) {
      expected = epoch(pool, Size.SMALL, GOSSIP);
    }
    site.segments().close();
    site.storage().close();
    rig = new SparkRig(dir, NODES, SHARDS, Map.of());
  }

  @BeforeEach
  void replaceLostExecutors() throws Exception {
    rig.startExecutors("-XX:TieredStopAtLevel=1");
  }

  @AfterAll
  static void stop() {
    rig.close();
  }

  @ParameterizedTest
  @EnumSource
  void anEpochGivesTheThreadPoolsTalliesAndLeavesNoShuffleFile(Size size) throws Exception {
    try (EpochWorkers workers = rig.driver.begin(BASE, size.mentions)) {
      workers.run(GOSSIP);
      assertThat(shuffleFiles()).isNotEmpty();
      assertThat(workers.reports())
          .singleElement()
          .satisfies(report -> assertThat(report.bytesSent()).isEqualTo(SHARDS * 200 * Long.BYTES));
    }
    assertThat(epoch(rig.driver, size, GOSSIP)).isEqualTo(expected);
    while (!shuffleFiles().isEmpty()) {
      Thread.sleep(100);
    }
  }

  @ParameterizedTest
  @EnumSource
  void tasksRunOnTheHoldersOfTheirShards(Size size) {
    try (EpochWorkers workers = rig.driver.begin(BASE, size.mentions)) {
      for (int stage = 0; stage < STAGES; stage++) {
        List<byte[]> nodes = workers.run(new WhereAmI()).notes();
        for (int shard = 0; shard < SHARDS; shard++) {
          assertThat(new String(nodes.get(shard), UTF_8)).isIn(rig.placement.holders(shard));
        }
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LARGE")
  void theLossOfBothHoldersOfAShardChangesNothing(Size size) throws Exception {
    assertThat(epoch(rig.driver, size, new Faulty(Fault.KILLED, Set.of("node_1", "node_2"))))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @EnumSource
  void aPausedExecutorChangesNothing(Size size) throws Exception {
    assertThat(epoch(rig.driver, size, new Faulty(Fault.PAUSED, Set.of("node_1"))))
        .isEqualTo(expected);
    rig.kill("node_1");
  }

  @ParameterizedTest
  @EnumSource(names = "LARGE")
  void aTaskThatNeverEndsIsOvertakenOnTheSecondHolder(Size size) throws Exception {
    assertThat(epoch(rig.driver, size, new Faulty(Fault.ENDLESS, Set.of("node_2"))))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @EnumSource
  void aNodeWhoseTasksFailIsPassedOver(Size size) throws Exception {
    assertThat(epoch(rig.driver, size, new Faulty(Fault.THROWS, Set.of("node_0"))))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @EnumSource(names = "SMALL")
  void aStageThatFailsEverywhereFailsTheEpochWithItsCause(Size size) throws Exception {
    Stage broken = new Faulty(Fault.THROWS, Set.of("node_0", "node_1", "node_2"));
    assertThatThrownBy(() -> epoch(rig.driver, size, broken))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("No space left");
    assertThat(epoch(rig.driver, size, GOSSIP)).isEqualTo(expected);
  }

  private static List<Map<String, Long>> epoch(
      EpochWorkers.Factory factory, Size size, Stage middle) throws IOException {
    List<Map<String, Long>> tallies = new ArrayList<>();
    try (EpochWorkers workers = factory.begin(BASE, size.mentions)) {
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
