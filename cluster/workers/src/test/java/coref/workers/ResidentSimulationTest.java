package coref.workers;

import static coref.workers.SimulatedCluster.DISTRIBUTOR;
import static org.assertj.core.api.Assertions.assertThat;

import coref.config.NodeAddress;
import coref.coordination.health.Impairment;
import coref.dataflow.Counters;
import coref.dataflow.InMemoryWorkers;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.store.log.Cut;
import coref.store.worker.EpochInput;
import coref.store.worker.EpochWorkers;
import coref.workers.SimulatedCluster.Node;
import coref.workers.protocol.ExchangeSettings;
import coref.workers.protocol.Heartbeat;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Random clusters, stages and faults. Every stage that ends must give the counters of one process,
 * and the last one its rows. {@code -Dseeds=20000} tries more histories, and {@code -DfirstSeed=N}
 * others.
 */
class ResidentSimulationTest {
  private static final int MAX_FAULT_MILLIS = 90_000;

  @TempDir Path folder;

  private record History(int faults, int failedAttempts, int nodesLost, Duration time) {}

  @Test
  void faultsAtAnyPointChangeNoRowAndNoCounter() {
    int first = Integer.getInteger("firstSeed", 0);
    List<History> histories = new ArrayList<>();
    for (int seed = first; seed < first + Integer.getInteger("seeds", 400); seed++) {
      try {
        histories.add(simulate(seed));
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
    int lost = histories.stream().mapToInt(History::nodesLost).sum();
    System.out.printf(
        "%d histories, %d faults, %d nodes left an attempt, %d attempts failed%n",
        histories.size(),
        histories.stream().mapToInt(History::faults).sum(),
        lost,
        histories.stream().mapToInt(History::failedAttempts).sum());
    assertThat(lost).isGreaterThan(histories.size() / 2);
  }

  @Test
  void aSeedGivesOneHistory() {
    for (int seed = 0; seed < 10; seed++) {
      assertThat(simulate(seed)).isEqualTo(simulate(seed));
    }
  }

  private SimulatedCluster randomCluster(int seed, Random random) {
    int nodes = 2 + random.nextInt(random.nextInt(4) == 0 ? 34 : 8);
    SimulatedCluster cluster =
        new SimulatedCluster(seed, nodes, 1 + random.nextInt(3 * nodes), folder);
    // Small limits give a small cluster the relays and the flow control of a large one.
    cluster.settings =
        new ExchangeSettings(
            oneOf(random, 1, 4, 24),
            oneOf(random, 1, 8, 128),
            oneOf(random, 64, 16 << 10),
            oneOf(random, 200, 2000, 128 << 10),
            oneOf(random, 1, 16 << 10, 64 << 20));
    for (Node node : cluster.nodes) {
      node.heapBytes = random.nextInt(10) == 0 ? random.nextInt(8000) : 1 << 30;
      node.taskNanos = Duration.ofMillis(oneOf(random, 1, 20, 300)).toNanos();
      node.start();
    }
    return cluster;
  }

  private static List<Stage> randomStages(Random random) {
    List<Stage> stages = new ArrayList<>();
    for (int number = 0, count = 2 + random.nextInt(8); number < count; number++) {
      int messages = oneOf(random, -7, 1, 5, 40);
      boolean needsMail = random.nextInt(3) == 0;
      stages.add(
          number == 0 && needsMail
              ? new Scatter.NeverMailed()
              : new Scatter(number, messages, 16, true, needsMail));
    }
    stages.add(new Scatter.ListRows());
    return stages;
  }

  private static List<String> resultsOfOneProcess(List<Stage> stages, int shards) {
    try (InMemoryWorkers oneProcess = new InMemoryWorkers(shards, 1)) {
      return stages.stream().map(stage -> resultOf(oneProcess, stage)).toList();
    }
  }

  /** Up to three die in a row. Half of their successors change the later stages. */
  @Test
  void successorsGetTheResultsOfTheirOwnStagesWhateverTheyInherit() {
    int first = Integer.getInteger("firstSeed", 0);
    int seeds = Integer.getInteger("seeds", 400);
    int continued = 0;
    for (int seed = first; seed < first + seeds; seed++) {
      try {
        continued += simulateSuccessors(seed);
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
    System.out.printf("%d histories, %d attempts continued%n", seeds, continued);
    assertThat(continued).isGreaterThan(seeds / 2);
  }

  private int simulateSuccessors(int seed) {
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    SimulatedCluster cluster = randomCluster(seed, random);
    List<Stage> stages = randomStages(random);
    int continued = 0;
    ResidentEngine engine = cluster.elect();
    for (int deathsLeft = 1 + random.nextInt(3); ; ) {
      int calls = stages.size() * cluster.nodes.size() * oneOf(random, 1, 3, 8);
      for (int fault = random.nextInt(3); fault > 0; fault--) {
        cluster.network.afterCalls(random.nextInt(calls), () -> injectFault(cluster, random));
      }
      impairSomeNode(cluster, engine, random.nextInt(2 * calls), random);
      AtomicBoolean driving = new AtomicBoolean(deathsLeft-- > 0);
      cluster.network.afterCalls(
          random.nextInt(calls),
          () -> {
            if (driving.get()) {
              cluster.killDistributor();
            }
          });
      try {
        continued += engine.unfinished().isPresent() ? 1 : 0;
        engine.keepForSuccessor(new EpochInput(0, List.of(Cut.EMPTY), 0, 0, 0));
        try (EpochWorkers attempt = cluster.begin(engine)) {
          assertThat(stages.stream().map(stage -> resultOf(attempt, stage)).toList())
              .isEqualTo(resultsOfOneProcess(stages, cluster.shards));
        }
        if (!driving.getAndSet(false)) {
          engine.release();
          assertNothingIsKept(cluster);
          return continued;
        }
        cluster.distributor.kill(); // Before it could publish.
      } catch (SimulatedCluster.DistributorDied e) {
        cluster.network.pass(Duration.ofMillis(random.nextInt(oneOf(random, 5, 4000))));
      } catch (AttemptFailedException e) {
        assertThat(e.reason).isEqualTo(AttemptFailedException.Reason.MACHINES);
        assertThat(e.getMessage()).doesNotContain("bytes of mail", "differ");
      }
      driving.set(false);
      if (random.nextBoolean()) {
        int changed = random.nextInt(stages.size() - 1);
        stages.set(changed, new Scatter(random.nextInt(), 3, 16, true, false));
      }
      engine = cluster.elect();
    }
  }

  private static void impairSomeNode(
      SimulatedCluster cluster, ResidentEngine engine, int calls, Random random) {
    NodeAddress node = new NodeAddress("n" + random.nextInt(cluster.nodes.size()), 7000);
    Duration time = Duration.ofMillis(random.nextInt(oneOf(random, 500, 10_000)));
    cluster.network.afterCalls(
        calls,
        () -> {
          engine.setImpaired(Map.of(node, Impairment.LOSS));
          cluster.network.after(time, () -> engine.setImpaired(Map.of()));
        });
  }

  private History simulate(int seed) {
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    SimulatedCluster cluster = randomCluster(seed, random);
    int nodes = cluster.nodes.size();
    List<Stage> stages = randomStages(random);
    List<String> expected = resultsOfOneProcess(stages, cluster.shards);
    int faults = random.nextInt(1 + Math.min(8, nodes));
    int[] injected = {0};
    for (int i = 0; i < faults; i++) {
      cluster.network.afterCalls(
          nodes + random.nextInt(stages.size() * nodes * oneOf(random, 1, 3, 8)),
          () -> {
            injected[0]++;
            injectFault(cluster, random);
          });
    }

    ResidentEngine engine = cluster.elect();
    for (int failedAttempts = 0; ; failedAttempts++) {
      try (EpochWorkers attempt = cluster.begin(engine)) {
        for (int number = 0; number < stages.size(); number++) {
          assertThat(resultOf(attempt, stages.get(number))).isEqualTo(expected.get(number));
        }
        int lost = nodes - attempt.reports().get(stages.size() - 1).cores();
        History history = new History(injected[0], failedAttempts, lost, cluster.network.now());
        attempt.close();
        assertNothingIsKept(cluster);
        return history;
      } catch (AttemptFailedException e) {
        assertThat(e.reason).isEqualTo(AttemptFailedException.Reason.MACHINES);
        assertThat(e.getMessage()).doesNotContain("bytes of mail", "differ");
        assertThat(injected[0]).as("faults before %s", e).isGreaterThan(1);
      }
    }
  }

  private static void assertNothingIsKept(SimulatedCluster cluster) {
    for (int seconds = 0; cluster.nodes.stream().anyMatch(Node::holdsData); seconds++) {
      // A fault may begin this late, and a paused worker can drop nothing.
      assertThat(seconds)
          .isLessThan(3 * MAX_FAULT_MILLIS / 1000 + (int) Heartbeat.LEASE.toSeconds());
      cluster.network.pass(Duration.ofSeconds(1));
    }
  }

  private static void injectFault(SimulatedCluster cluster, Random random) {
    SimulatedNetwork network = cluster.network;
    Node node = cluster.nodes.get(random.nextInt(cluster.nodes.size()));
    Duration time =
        Duration.ofMillis(random.nextInt(oneOf(random, 4000, 15_000, MAX_FAULT_MILLIS)));
    switch (random.nextInt(8)) {
      case 0 -> node.exit(SimulatedCluster.KILLED);
      case 1 -> node.start();
      case 2 -> node.process.pause(time);
      case 3 -> {
        cluster.isolate(node, true);
        network.after(time, () -> cluster.isolate(node, false));
      }
      case 4 -> {
        node.slowness = 50;
        network.after(time, () -> node.slowness = 1);
      }
      case 5 -> {
        node.reaches = peer -> false;
        network.after(time, () -> node.reaches = peer -> true);
      }
      default -> {
        int index = random.nextInt(cluster.nodes.size());
        String other = cluster.nodes.get(index).equals(node) ? DISTRIBUTOR : "n" + index;
        List<String> link =
            random.nextBoolean() ? List.of(node.name, other) : List.of(other, node.name);
        network.cut(link.get(0), link.get(1));
        network.after(time, () -> network.heal(link.get(0), link.get(1)));
      }
    }
  }

  /** A shard without mail may skip a stage, so a sum of 0 is the same as none. */
  static String resultOf(Workers workers, Stage stage) {
    Counters counters = workers.run(stage);
    return counters.sums().entrySet().stream().filter(sum -> sum.getValue() != 0).toList()
        + " "
        + counters.encodedReports().stream().map(HexFormat.of()::formatHex).toList();
  }

  private static int oneOf(Random random, int... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
