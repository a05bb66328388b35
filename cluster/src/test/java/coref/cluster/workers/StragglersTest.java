package coref.cluster.workers;

import static org.assertj.core.api.Assertions.assertThat;

import coref.store.worker.EpochWorkers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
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
  void aSlowerNodeGetsFewerShardsUntilItHasRecovered() {
    cluster.nodes.get(0).slowness = 2;
    tasksOfAStage(20);
    assertThat(tasksOfAStage(1)).startsWith(2).allMatch(tasks -> tasks <= 5);
    cluster.nodes.get(0).slowness = 1;
    tasksOfAStage(40);
    assertThat(tasksOfAStage(1)).containsOnly(4);
  }

  @Test
  void whereMostWorkersAreColdAllTakeTheirShareAtOnce() {
    cluster.nodes.stream().skip(1).forEach(node -> node.cold = true);
    assertThat(tasksOfAStage(1)).containsOnly(4);
    assertThat(cluster.network.now()).isLessThan(Duration.ofSeconds(4));
  }
}
