package coref.node.restart;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import coref.config.NodeConfig;
import coref.node.restart.ClusterState.Node;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Restarts every node once: a zone at a time if the others can do without it, or else a node at a
 * time. A step begins only while the cluster is sound, so a restart never adds to a failure.
 */
public final class RollingRestart {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** What a server knows of the others is some seconds old. */
  private static final int SOUND_POLLS_IN_A_ROW = 3;

  /** At the start nothing is expected to change, so only a passing shortage is waited for. */
  private static final Duration FIRST_TIMEOUT = Duration.ofSeconds(30);

  /** The cluster, and the clock. */
  public interface Nodes {
    ClusterState state() throws IOException;

    /** A number that is new each time the node starts. */
    long runOf(Node node) throws IOException;

    /** Why the node could not start with its files as they are now. */
    Optional<String> obstacleToRestart(Node node) throws IOException;

    /** Returns at once. It does nothing unless the node is still in that run. */
    void restart(Node node, long run) throws IOException;

    /** Whether its server has loaded its shards, and its worker answers. */
    boolean isReady(Node node) throws IOException;

    long nanoTime();

    void sleep(Duration time) throws InterruptedException;
  }

  /** Gives what is still waited for, in words. */
  private interface Condition {
    List<String> missing() throws IOException;
  }

  private final Nodes cluster;
  private final Duration timeout;
  private final Consumer<String> progress;
  private final Set<String> restarted = new LinkedHashSet<>();
  private ClusterState state;

  /** Whether the last poll has found nothing to wait for but an epoch that is making progress. */
  private boolean awaitsSoundWork;

  private long announcedEpoch = -1;

  /**
   * The timeout is for the cluster to be sound again after one step. An epoch or a rebuild that is
   * making progress is waited for however long it takes.
   */
  public RollingRestart(Nodes cluster, Duration timeout, Consumer<String> progress) {
    this.cluster = cluster;
    this.timeout = timeout;
    this.progress = progress;
  }

  /** Returns how many nodes it has restarted. Those that join meanwhile are left alone. */
  public int run() throws IOException, InterruptedException {
    awaitSound(-1, FIRST_TIMEOUT);
    if (state.resolving()) {
      awaitSound(state.epoch(), timeout);
    }
    Set<String> left = new HashSet<>(idsOf(state.nodes()));
    if (left.size() <= NodeConfig.REPLICATION_FACTOR) {
      progress.accept(
          "With only three nodes, ingest and epochs wait while each restarts. Queries go on.");
    }
    for (Node node : state.nodes()) {
      Optional<String> obstacle = obstacleToRestart(node);
      if (obstacle.isPresent()) {
        throw stopped(node.id() + " could not start again: " + obstacle.get());
      }
    }
    for (List<Node> step = nextStep(left); !step.isEmpty(); step = nextStep(left)) {
      progress.accept("Restarting " + String.join(", ", idsOf(step)));
      restart(step);
      left.removeAll(restarted);
    }
    return restarted.size();
  }

  /** Asks again if the answer is lost. */
  private Optional<String> obstacleToRestart(Node node) throws IOException, InterruptedException {
    List<String> obstacles = new ArrayList<>();
    await(
        () -> {
          cluster.obstacleToRestart(node).ifPresent(obstacles::add);
          return List.of();
        },
        1,
        FIRST_TIMEOUT);
    return obstacles.stream().findFirst();
  }

  /** The leaders come last, so that each post changes hands only once. */
  private List<Node> nextStep(Set<String> left) {
    return state.nodes().stream()
        .filter(node -> left.contains(node.id()))
        .collect(groupingBy(Node::zone, TreeMap::new, toList()))
        .values()
        .stream()
        .flatMap(zone -> canDoWithout(zone) ? Stream.of(zone) : zone.stream().map(List::of))
        .min(Comparator.comparing(step -> step.stream().anyMatch(Node::leads)))
        .orElse(List.of());
  }

  private boolean canDoWithout(List<Node> ofOneZone) {
    Set<String> zones = state.nodes().stream().map(Node::zone).collect(toSet());
    long otherVoters =
        state.nodes().stream().filter(node -> node.voter() && !ofOneZone.contains(node)).count();
    return state.zonesAreSafe()
        && !state.poorlySpread()
        && !zones.contains("")
        && zones.size() >= NodeConfig.REPLICATION_FACTOR
        && otherVoters >= NodeConfig.REPLICATION_FACTOR;
  }

  private void restart(List<Node> step) throws IOException, InterruptedException {
    long epoch = state.epoch();
    Map<Node, Long> runs = new HashMap<>();
    for (Node node : step) {
      await(() -> order(node, runs), 1, FIRST_TIMEOUT);
      restarted.add(node.id());
    }
    for (Node node : step) {
      await(
          () ->
              cluster.runOf(node) != runs.get(node) && cluster.isReady(node)
                  ? List.of()
                  : List.of(node.id() + " is not ready; its logs/node.log may say why"),
          1,
          timeout);
    }
    awaitSound(epoch, timeout);
  }

  /**
   * Copies that were written while a zone was away get half of the time to spread. If they have
   * not, as when a zone is full, the nodes restart one by one, and nothing waits for that again.
   */
  private void awaitSound(long epoch, Duration limit) throws IOException, InterruptedException {
    boolean wereSpread = state == null || !state.poorlySpread();
    long spreadBy = cluster.nanoTime() + (wereSpread ? limit.toNanos() / 2 : 0);
    await(
        () -> {
          List<String> problems = problemsAfter(epoch);
          return problems.isEmpty() && state.poorlySpread() && cluster.nanoTime() - spreadBy < 0
              ? List.of("some copies have yet to be spread over the zones")
              : problems;
        },
        SOUND_POLLS_IN_A_ROW,
        limit);
  }

  /** It may be repeated if an answer is lost, since it names the same run each time. */
  private List<String> order(Node node, Map<Node, Long> runs) throws IOException {
    if (!runs.containsKey(node)) {
      runs.put(node, cluster.runOf(node));
    }
    cluster.restart(node, runs.get(node));
    return List.of();
  }

  /** An epoch that one step has set back has to end before the next, or it might never end. */
  private List<String> problemsAfter(long epoch) throws IOException {
    state = cluster.state();
    if (!state.problems().isEmpty() || !state.resolving() || state.epoch() > epoch) {
      return state.problems();
    }
    awaitsSoundWork = !state.failing();
    if (announcedEpoch != epoch) {
      announcedEpoch = epoch;
      progress.accept("Waiting for epoch " + (epoch + 1));
    }
    return List.of("epoch " + (epoch + 1) + " is still under way");
  }

  private void await(Condition condition, int timesInARow, Duration limit)
      throws IOException, InterruptedException {
    long began = cluster.nanoTime();
    for (int times = 0; ; cluster.sleep(POLL_INTERVAL)) {
      awaitsSoundWork = false;
      List<String> missing = check(condition);
      began = awaitsSoundWork ? cluster.nanoTime() : began;
      times = missing.isEmpty() ? times + 1 : 0;
      if (times == timesInARow) {
        return;
      }
      if (!missing.isEmpty() && cluster.nanoTime() - began > limit.toNanos()) {
        throw stopped(
            "The cluster is not sound after %d s: %s."
                .formatted(limit.toSeconds(), String.join("; ", missing)));
      }
    }
  }

  private static List<String> check(Condition condition) {
    try {
      return condition.missing();
    } catch (IOException e) {
      return List.of(e.getMessage());
    }
  }

  private IOException stopped(String reason) {
    return new IOException(
        reason
            + (restarted.isEmpty()
                ? " No node was restarted."
                : " The restart has stopped after " + String.join(", ", restarted) + "."));
  }

  private static List<String> idsOf(List<Node> nodes) {
    return nodes.stream().map(Node::id).toList();
  }
}
