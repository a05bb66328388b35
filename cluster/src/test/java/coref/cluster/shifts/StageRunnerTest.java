package coref.cluster.shifts;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingInt;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.cluster.shifts.Routes.Hops;
import coref.cluster.shifts.SimulatedSpark.Launch;
import coref.inference.stage.LocalWorkers;
import coref.inference.stage.Mail;
import coref.inference.stage.Shard;
import coref.inference.stage.Stage;
import coref.inference.stage.Tally;
import coref.inference.stage.Workers;
import coref.store.Manifest;
import coref.store.epoch.EpochWorkers;
import coref.store.epoch.Site;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Simulated executors, which fail at any task. Workers in memory say what is right. */
@Timeout(180)
class StageRunnerTest {
  private static final Hops ONE_HOP = new Hops(Integer.MAX_VALUE, 0);
  private static final long HUGE_EPOCH = 100_000_000;

  /** Among them one that sends nothing, so that the next has no relay. */
  private static final List<Stage> STAGES =
      List.of(new Gossip(30), new Uneven(), new Gossip(0), new Gossip(30), new Gossip(30));

  /** Some shards have mail enough to send it straight, while others use relays. */
  private record Uneven() implements Stage {
    @Override
    public void run(Shard shard, Mail mail, Tally tally) {
      new Gossip(shard.index() % 3 == 0 ? 100 : 5).run(shard, mail, tally);
    }
  }

  @TempDir static Path dir;
  private static Site site;

  @BeforeAll
  static void open() throws IOException {
    site = SparkRig.localSite(dir, 1);
  }

  @AfterAll
  static void close() throws IOException {
    site.segments().close();
    site.storage().close();
  }

  @ParameterizedTest
  @CsvSource({"1000, 0", "1, 1000000", "1, 20"})
  void faultsAtAnyTaskChangeNothing(int twoHopsAbove, int straightBytes) throws IOException {
    long seed = Long.getLong("seed", new Random().nextLong());
    System.out.println("seed " + seed);
    Random random = new Random(seed);
    for (int trial = 0; trial < Integer.getInteger("trials", 7); trial++) {
      int nodes = 5 + random.nextInt(8);
      int shards = nodes + random.nextInt(8 * nodes);
      SimulatedSpark spark =
          new SimulatedSpark(site, nodes, shards, new Hops(twoHopsAbove, straightBytes));
      int first = 1 + random.nextInt(4 * nodes);
      int second = first + 1 + random.nextInt(nodes);
      spark.mayBegin = shard -> random.nextInt(8) > 0;
      spark.beforeTask =
          launch -> {
            if (spark.launches.size() == first || spark.launches.size() == second) {
              strike(spark, SparkRig.name(random.nextInt(nodes)), random);
            }
          };
      assertThat(epoch(spark, random.nextBoolean() ? 0 : HUGE_EPOCH)).isEqualTo(expected(shards));
    }
  }

  private static void strike(SimulatedSpark spark, String node, Random random) {
    switch (random.nextInt(4)) {
      case 0 -> spark.kill(node);
      case 1 -> spark.blocked.add(node);
      case 2 -> spark.diskFull.add(node);
      default -> {
        spark.cutOff.add(node);
        spark.pass(5);
      }
    }
  }

  @Test
  void onlyALostNodesShardsRunAgainAndEachOnItsSecondHolder() throws IOException {
    SimulatedSpark spark = new SimulatedSpark(site, 8, 32, ONE_HOP);
    try (EpochWorkers workers = spark.begin(Manifest.empty(32, 0), 0)) {
      run(workers);
      spark.launches.clear();
      spark.kill("node_3");
      workers.run(new Gossip(1));
    }
    assertThat(spark.launches.stream().filter(launch -> !isOf(launch, new Gossip(1))))
        .hasSize(4 * STAGES.size())
        .allSatisfy(
            launch ->
                assertThat(launch.order().parts().stream().map(spark.placement::holders))
                    .containsExactly(List.of("node_3", launch.node())));
  }

  private static boolean isOf(Launch launch, Stage stage) {
    return launch.work() instanceof Work.RunStage work && work.stage().equals(stage);
  }

  @Test
  void aShardGoesToAThirdNodeWhenBothItsHoldersDisksAreFull() throws IOException {
    SimulatedSpark spark = new SimulatedSpark(site, 5, 10, ONE_HOP);
    spark.diskFull.addAll(spark.placement.holders(0));
    assertThat(epoch(spark, 0)).isEqualTo(expected(10));
  }

  @Test
  void aNodeThatWasSilentIsUsedAgainOnceItIsHeard() {
    SimulatedSpark spark = new SimulatedSpark(site, 3, 6, ONE_HOP);
    spark.cutOff.add("node_1");
    spark.pass(3);
    assertThat(spark.crew.nodes()).contains("node_1");
    spark.pass(1);
    assertThat(spark.crew.nodes()).containsExactly("node_0", "node_2");
    spark.cutOff.clear();
    spark.pass(1);
    assertThat(spark.crew.nodes()).contains("node_1");
  }

  @Test
  void onAHundredNodesATaskReadsAboutTenBlocks() throws IOException {
    SimulatedSpark spark = new SimulatedSpark(site, 101, 404, new Hops(64, 1_000));
    assertThat(epoch(spark, 0)).isEqualTo(expected(404));
    int relays = 3;
    assertThat(spark.launches)
        .hasSize(101 * (STAGES.size() + relays))
        .allSatisfy(
            launch -> assertThat(Block.unpack(launch.order().mail())).hasSizeLessThanOrEqualTo(11));
  }

  @Test
  void muchMailSkipsTheRelays() throws IOException {
    SimulatedSpark spark = new SimulatedSpark(site, 9, 18, new Hops(1, 1));
    assertThat(epoch(spark, 0)).isEqualTo(expected(18));
    assertThat(spark.launches).noneMatch(launch -> launch.work() instanceof Work.Relay);
  }

  @Test
  void aTaskOfAHugeEpochHasFewShards() throws IOException {
    SimulatedSpark spark = new SimulatedSpark(site, 3, 60, ONE_HOP);
    assertThat(epoch(spark, HUGE_EPOCH)).isEqualTo(expected(60));
    assertThat(spark.launches)
        .allSatisfy(launch -> assertThat(launch.order().parts()).hasSizeLessThanOrEqualTo(6));
  }

  @Test
  void slowNodesRunFewerShardsUntilTheyRecover() throws IOException {
    SimulatedSpark spark = new SimulatedSpark(site, 8, 32, ONE_HOP);
    spark.slowness.putAll(Map.of("node_0", 10, "node_5", 2));
    epoch(spark, 0);
    assertThat(shardsInNextStage(spark)).doesNotContainKey("node_0").containsEntry("node_5", 2);
    assertThat(spark.crew.slow()).contains("node_0");

    spark.slowness.clear();
    for (int i = 0; i < 6; i++) {
      epoch(spark, 0);
    }
    assertThat(shardsInNextStage(spark).values()).containsOnly(4);
  }

  @Test
  void aNodeThatIsExpectedToBeSlowHasToEarnItsShards() throws IOException {
    SimulatedSpark spark = new SimulatedSpark(site, 8, 32, ONE_HOP);
    spark.crew.expectSlow("node_0");
    assertThat(shardsInNextStage(spark)).doesNotContainKey("node_0");
    for (int i = 0; i < 6; i++) {
      epoch(spark, 0);
    }
    assertThat(shardsInNextStage(spark).values()).containsOnly(4);
  }

  @Test
  void aNodeThatTurnsSlowLosesItsShardsAfterTwoStages() throws IOException {
    SimulatedSpark spark = new SimulatedSpark(site, 8, 32, ONE_HOP);
    spark.nanosAShard /= 10;
    for (int i = 0; i < 10; i++) {
      epoch(spark, 0);
    }
    spark.slowness.put("node_0", 10);
    shardsInNextStage(spark);
    assertThat(shardsInNextStage(spark)).containsKey("node_0");
    assertThat(shardsInNextStage(spark)).doesNotContainKey("node_0");
  }

  private static Map<String, Integer> shardsInNextStage(SimulatedSpark spark) throws IOException {
    spark.launches.clear();
    try (EpochWorkers workers = spark.begin(Manifest.empty(spark.placement.shards(), 0), 0)) {
      workers.run(new Gossip(0));
    }
    return spark.launches.stream()
        .collect(groupingBy(Launch::node, summingInt(launch -> launch.order().parts().size())));
  }

  @Test
  void aStageThatIsNotPureFailsTheEpochWhenItRunsAgain() throws IOException {
    AtomicInteger runs = new AtomicInteger();
    Stage impure =
        (Shard shard, Mail mail, Tally tally) ->
            new Gossip(runs.incrementAndGet()).run(shard, mail, tally);
    SimulatedSpark spark = new SimulatedSpark(site, 3, 6, ONE_HOP);
    try (EpochWorkers workers = spark.begin(Manifest.empty(6, 0), 0)) {
      workers.run(impure);
      spark.kill("node_1");
      assertThatThrownBy(() -> workers.run(new Gossip(1))).hasMessageContaining("another result");
    }
  }

  private static List<Map<String, Long>> epoch(SimulatedSpark spark, long mentions)
      throws IOException {
    try (EpochWorkers workers =
        spark.begin(Manifest.empty(spark.placement.shards(), 0), mentions)) {
      return run(workers);
    }
  }

  private static List<Map<String, Long>> expected(int shards) {
    try (LocalWorkers workers = new LocalWorkers(shards, 1)) {
      return run(workers);
    }
  }

  private static List<Map<String, Long>> run(Workers workers) {
    return STAGES.stream().map(stage -> workers.run(stage).sums()).toList();
  }
}
