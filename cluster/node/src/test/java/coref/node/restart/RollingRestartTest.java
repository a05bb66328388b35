package coref.node.restart;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.config.NodeAddress;
import coref.coordination.zookeeper.ClusterMembers;
import coref.node.election.DistributorStatus;
import coref.node.restart.ClusterState.Node;
import coref.replication.storage.StorageHealth;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A simulated cluster whose nodes take random times to return, and whose answers get lost. */
class RollingRestartTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  @ParameterizedTest
  @CsvSource({
    "a b c a b c a b c, 3",
    "a b a b a b, 6",
    "- - - - -, 5",
    "a b c a, 4",
    "a b c - a b, 6"
  })
  void eachNodeRestartsOnceAndOnlyWhileTheClusterIsSound(String zones, int steps) throws Exception {
    for (int seed = 0; seed < 50; seed++) {
      Simulation cluster = new Simulation(zones, seed);
      assertThat(new RollingRestart(cluster, TIMEOUT, line -> {}).run())
          .isEqualTo(cluster.nodes.size());
      assertThat(cluster.steps.stream().flatMap(List::stream))
          .containsExactlyInAnyOrderElementsOf(cluster.nodes);
      assertThat(cluster.steps).hasSize(steps);
      assertThat(cluster.steps.get(steps - 1)).anyMatch(Node::leads);
    }
  }

  @ParameterizedTest
  @CsvSource({"10, 3", "1000000, 9"})
  void itWaitsForCopiesToSpreadAndGoesNodeByNodeIfTheyDoNot(long seconds, int steps)
      throws Exception {
    Simulation cluster = new Simulation("a b c a b c a b c", 1);
    cluster.timeToSpread = seconds;
    assertThat(new RollingRestart(cluster, TIMEOUT, line -> {}).run()).isEqualTo(9);
    assertThat(cluster.steps).hasSize(steps);
  }

  @Test
  void itWaitsForARebuildOfHoursButNotForOneThatFails() throws Exception {
    Simulation sound = new Simulation("- - - -", 1);
    Simulation failing = new Simulation("- - - -", 1);
    for (Simulation cluster : List.of(sound, failing)) {
      cluster.epochAt = 10 * TIMEOUT.toSeconds();
      cluster.epochSeconds = 10 * TIMEOUT.toSeconds();
    }
    failing.failing = true;

    assertThat(new RollingRestart(sound, TIMEOUT, line -> {}).run()).isEqualTo(4);
    assertThat(sound.steps).hasSize(4);
    assertThatThrownBy(new RollingRestart(failing, TIMEOUT, line -> {})::run)
        .hasMessageContaining("No node was restarted");
  }

  @Test
  void aRebuildCountsAsUnderWayThoughItHasNoMentions() {
    var rebuilding =
        new DistributorStatus("n0", List.of(), List.of(), 0, true, null, false, null, 1);
    var storage =
        new StorageHealth(null, List.of(), null, List.of(), 0, 0, 3, List.of(), List.of());
    var members = new ClusterMembers(List.of(), List.of());
    assertThat(ClusterState.of(members, storage, Optional.of(rebuilding), true, 1).resolving())
        .isTrue();
  }

  @Test
  void itStopsAtANodeThatDoesNotReturn() {
    Simulation cluster = new Simulation("- - - -", 1);
    cluster.staysDown = "n2";
    assertThatThrownBy(new RollingRestart(cluster, TIMEOUT, line -> {})::run)
        .hasMessageContaining("stopped after n1, n2");
    assertThat(cluster.steps).hasSize(2);
  }

  @Test
  void itDoesNotBeginOnAClusterThatIsNotSoundOrHasABadSetting() {
    Simulation unsound = new Simulation("- - - -", 1);
    unsound.soundAt = Long.MAX_VALUE;
    Simulation misconfigured = new Simulation("- - - -", 1);
    misconfigured.misconfigured = "n3";
    for (Simulation cluster : List.of(unsound, misconfigured)) {
      assertThatThrownBy(new RollingRestart(cluster, TIMEOUT, line -> {})::run)
          .hasMessageContaining("No node was restarted");
      assertThat(cluster.steps).isEmpty();
    }
  }

  /** Times are in seconds. */
  private static final class Simulation implements RollingRestart.Nodes {
    final List<Node> nodes = new ArrayList<>();

    /** The nodes that were restarted with no sound moment and no epoch between them. */
    final List<List<Node>> steps = new ArrayList<>();

    private final Map<Node, Long> runs = new HashMap<>();
    private final Map<Node, Long> readyAt = new HashMap<>();
    private final Random random;
    private long now;
    private long epochSeen;
    private long epochsBefore;
    long epochAt = 20;
    long soundAt;
    long timeToSpread;
    long epochSeconds = 200;
    boolean failing;
    String staysDown;
    String misconfigured;

    Simulation(String zones, int seed) {
      random = new Random(seed);
      for (String zone : zones.split(" ", -1)) {
        int i = nodes.size();
        nodes.add(
            new Node(
                "n" + i, new NodeAddress("n" + i, 7700), zone.replace("-", ""), i < 5, i == 0));
      }
    }

    @Override
    public ClusterState state() throws IOException {
      loseSome();
      long epoch = epochsBefore + (now < epochAt ? 0 : 1 + (now - epochAt) / 5);
      epochSeen = epoch;
      return new ClusterState(
          nodes,
          now < soundAt ? List.of("short of copies") : List.of(),
          true,
          now - soundAt < timeToSpread,
          epoch,
          true,
          failing);
    }

    @Override
    public long runOf(Node node) throws IOException {
      loseSome();
      return runs.getOrDefault(node, 0L);
    }

    @Override
    public Optional<String> obstacleToRestart(Node node) throws IOException {
      loseSome();
      return Optional.of("A bad setting.").filter(it -> node.id().equals(misconfigured));
    }

    @Override
    public void restart(Node node, long run) throws IOException {
      if (run == runOf(node)) {
        assertThat(!steps.isEmpty() || now >= epochAt).as("the first epoch has ended").isTrue();
        if (now >= soundAt && now >= epochAt) {
          steps.add(new ArrayList<>());
        }
        steps.get(steps.size() - 1).add(node);
        runs.put(node, run + 1);
        readyAt.put(node, now + 15 + random.nextInt(30));
        soundAt = Math.max(soundAt, readyAt.get(node) + random.nextInt(60));
        epochsBefore = epochSeen;
        epochAt = now + random.nextLong(epochSeconds);
      }
      loseSome();
    }

    @Override
    public boolean isReady(Node node) throws IOException {
      loseSome();
      return now >= readyAt.get(node) && !node.id().equals(staysDown);
    }

    private void loseSome() throws IOException {
      if (random.nextInt(10) == 0) {
        throw new IOException("no answer");
      }
    }

    @Override
    public long nanoTime() {
      return Duration.ofSeconds(now).toNanos();
    }

    @Override
    public void sleep(Duration time) {
      now += time.toSeconds();
    }
  }
}
