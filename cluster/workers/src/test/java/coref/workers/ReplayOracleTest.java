package coref.workers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import coref.config.NodeAddress;
import coref.replication.replicas.ReplicaPlan;
import coref.store.snapshot.EpochReport;
import coref.store.snapshot.EpochReport.StageReport;
import coref.store.snapshot.Manifest;
import coref.store.worker.EpochWorkers;
import coref.workers.SimulatedCluster.Node;
import coref.workers.UnevenDay.Faults;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs days with slow and lost nodes in simulated time, and compares each with the best in
 * hindsight. {@code -Dseeds=200} tries more days, and {@code -DfirstSeed=N} others.
 */
class ReplayOracleTest {
  @TempDir Path folder;
  private ResidentEngine engine;

  /** The limits are the mean and the most seconds beyond the best, in a day of about 53. */
  @ParameterizedTest
  @CsvSource({
    "STALLS, 1.5, 10",
    "BURSTS, 11, 28",
    "ONE_SLOW, 5, 10",
    "TWO_SLOW, 12, 24",
    "SLOW_AND_LOST, 8, 15"
  })
  void aDayTakesLittleLongerThanTheBestInHindsight(Faults faults, double mean, double worst) {
    int first = Integer.getInteger("firstSeed", 0);
    DoubleSummaryStatistics regret = new DoubleSummaryStatistics();
    DoubleSummaryStatistics unavoidable = new DoubleSummaryStatistics();
    for (int seed = first; seed < first + Integer.getInteger("seeds", 20); seed++) {
      UnevenDay day = new UnevenDay(faults, new Random(seed * 0x9E3779B97F4A7C15L));
      regret.accept((millisOf(day, seed) - day.bestMillis()) / 1000);
      unavoidable.accept((day.bestMillis() - day.calmMillis()) / 1000);
    }
    System.out.printf(
        "ORACLE %s: the best loses %.1f s, and the policy %.1f s more; at worst %.1f%n",
        faults, unavoidable.getAverage(), regret.getAverage(), regret.getMax());
    assertThat(regret.getAverage()).isLessThan(mean);
    assertThat(regret.getMax()).isLessThan(worst);
  }

  @Test
  void aSlowNodeStaysIfLittleIsLeftButLeavesEarlierOrIfItIsAllButDead() {
    int last = UnevenDay.WORK.length - 1;
    assertThat(slowNodesAfter(new UnevenDay(last, 4))).isEmpty();
    assertThat(slowNodesAfter(new UnevenDay(last - 6, 10))).containsExactly("n3");
    assertThat(slowNodesAfter(new UnevenDay(last, 1000))).containsExactly("n3");
  }

  private List<String> slowNodesAfter(UnevenDay day) {
    millisOf(day, 0);
    return engine.slow();
  }

  private long millisOf(UnevenDay day, int seed) {
    SimulatedCluster cluster = new SimulatedCluster(seed, day.nodes, day.shards, folder);
    List<List<NodeAddress>> thirdOwners =
        Arrays.stream(day.holders).map(it -> List.of(new NodeAddress("n" + it[2], 7000))).toList();
    cluster.plan = new ReplicaPlan(1, List.of(), thirdOwners, false);
    cluster.nodes.forEach(node -> node.heapBytes = 0); // No tasks overlap.
    timeTasks(day, cluster);
    engine = cluster.elect();
    try (EpochWorkers attempt = engine.begin(afterADay(day.shards), 0)) {
      Duration began = cluster.network.now();
      for (int stage = 0; stage < UnevenDay.WORK.length; stage++) {
        for (int node = 0; node < day.nodes; node++) {
          cluster.nodes.get(node).slowness = day.starvation[stage][node];
        }
        if (stage == day.lostBefore) {
          cluster.nodes.get(day.lostNode).process.kill();
        }
        attempt.run(new Scatter(stage, 1, 0, false, false));
      }
      return cluster.network.now().minus(began).toMillis();
    }
  }

  private static void timeTasks(UnevenDay day, SimulatedCluster cluster) {
    SetMultimap<List<Object>, Integer> finished = HashMultimap.create();
    cluster.beforeTask =
        (node, task) -> finished.put(keyOf(node, ((Scatter) task.stage()).number()), task.shard());
    cluster.beforeOrder =
        (node, order) -> {
          double cpu = day.cpu[cluster.nodes.indexOf(node)];
          node.taskNanos = (long) (1e6 * UnevenDay.WORK[order.number()] * cpu);
          node.repeatedTasks =
              (int) finished.get(keyOf(node, order.number())).stream().filter(order::isFor).count();
        };
  }

  private static List<Object> keyOf(Node node, int stage) {
    return List.of(node.name, stage);
  }

  private static Manifest afterADay(int shards) {
    List<StageReport> stages =
        IntStream.of(UnevenDay.WORK)
            .mapToObj(millis -> new StageReport("Scatter", 0, 0, millis, 0, 0, 0, null, 0))
            .toList();
    Manifest empty = Manifest.empty(shards, 0);
    EpochReport report = new EpochReport(0, 0, stages, Map.of(), List.of());
    return new Manifest(0, 0, empty.cut(), empty.resolution(), empty.segments(), report);
  }
}
