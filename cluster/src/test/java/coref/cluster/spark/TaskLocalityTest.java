package coref.cluster.spark;

import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.dataflow.Counters;
import coref.spark.TaskReport;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Shard 0 is held by node_0 and node_1. */
final class TaskLocalityTest {
  private static final int NODES = 4;
  private static final Set<String> RUNNERS = Set.of("0", "1", "2", "3");

  private final AtomicLong clock = new AtomicLong();
  private final ExecutorRegistry executors = new ExecutorRegistry(clock::get);
  private final StragglerDetector slow = new StragglerDetector(clock::get);

  @BeforeEach
  void startExecutors() {
    IntStream.range(0, NODES).forEach(node -> start("" + node, node));
  }

  @Test
  void aTaskPrefersItsRunnersExecutorAndThenTheOtherHoldersHost() {
    assertThat(newEpoch().of(0)).containsExactly("executor_host0_0", "host1");
  }

  @Test
  void aShardStaysWithItsOtherHolderUntilTheEpochEnds() {
    TaskLocality epoch = newEpoch();
    executors.remove("0");
    assertThat(epoch.of(0)).containsExactly("executor_host1_1");
    start("4", 0);
    assertThat(epoch.of(0)).containsExactly("executor_host1_1");
    assertThat(newEpoch().of(0)).containsExactly("executor_host0_4", "host1");
  }

  @Test
  void aSlowNodeRunsOnlyWhatNoOtherHolderCan() {
    TaskLocality epoch = newEpoch();
    epoch.avoid(List.of("node_0"));
    assertThat(epoch.preferredNodes()).doesNotContain("node_0");
    executors.remove("1");
    assertThat(epoch.of(0)).containsExactly("executor_host0_0");
    executors.remove("0");
    assertThat(epoch.of(0)).isEmpty();
  }

  @Test
  void aSlowHolderGoesBeforeOneThatHasJustLostItsExecutor() {
    TaskLocality epoch =
        new TaskLocality(executors, SparkTestCluster.placement(NODES, NODES), List.of("node_1"));
    executors.remove("0");
    start("4", 0);
    assertThat(epoch.of(0)).containsExactly("executor_host1_1");
  }

  @Test
  void onceBothHoldersHaveNewExecutorsTheOneThatKeepsDyingIsPassedOver() {
    TaskLocality epoch = newEpoch();
    executors.remove("1");
    start("4", 1);
    executors.remove("0");
    start("10", 0);
    assertThat(epoch.of(0)).containsExactly("executor_host1_4");
  }

  @Test
  void aNodeIsSlowAfterTwoLateStagesInARowAndForAMinute() {
    observe(9, 1, 1, 1);
    observe(1, 1, 1, 1);
    observe(9, 1, 1, 1);
    assertThat(slow.nodes()).isEmpty();
    observe(9, 1, 1, 1);
    assertThat(slow.nodes()).containsExactly("0");
    clock.set(Duration.ofSeconds(61).toNanos());
    assertThat(slow.nodes()).isEmpty();
  }

  @Test
  void aNodeThatFinishesNoTaskIsLateButFewAreAvoided() {
    observe(1, 1);
    observe(1, 1);
    assertThat(slow.nodes()).hasSize(1).isSubsetOf("2", "3");
  }

  @Test
  void anExecutorsSilenceCountsUntilSparkRemovesIt() {
    clock.set(Duration.ofSeconds(40).toNanos());
    List.of("0", "1", "2", "driver").forEach(executors::recordHeartbeat);
    assertThat(executors.longestHeartbeatGap()).hasSeconds(40);
    executors.remove("3");
    assertThat(executors.longestHeartbeatGap()).isZero();
  }

  private void observe(int... secondsByNode) {
    List<TaskReport> tasks =
        IntStream.range(0, secondsByNode.length)
            .mapToObj(
                n ->
                    new TaskReport(
                        n,
                        "" + n,
                        new Counters(),
                        secondsByNode[n] * 1_000_000_000L,
                        0,
                        0,
                        0,
                        new byte[0]))
            .toList();
    slow.observe(RUNNERS, tasks, executor -> executor);
  }

  private void start(String executor, int node) {
    executors.onExecutorReady(executor, SparkTestCluster.name(node));
    executors.add(executor, "host" + node);
  }

  private TaskLocality newEpoch() {
    return new TaskLocality(executors, SparkTestCluster.placement(NODES, 3 * NODES), List.of());
  }
}
