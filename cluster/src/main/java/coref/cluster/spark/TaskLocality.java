package coref.cluster.spark;

import coref.cluster.placement.ShardPlacement;
import coref.cluster.placement.TaskAssigner;
import coref.cluster.spark.ExecutorRegistry.RegisteredExecutor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Where the tasks of one epoch prefer to run: on the executor of the shard's runner, and then on
 * the host of its other holder. A shard whose executor is lost or slow stays with the other holder
 * until the epoch ends, since its writes are cached there by then and a replacement starts cold.
 */
final class TaskLocality {
  private final ExecutorRegistry executors;
  private final ShardPlacement placement;
  private final Set<String> avoided = new HashSet<>();

  /** By shard, the holders' executors as the epoch began, the runner's first. */
  private final List<List<RegisteredExecutor>> chosen = new ArrayList<>();

  TaskLocality(ExecutorRegistry executors, ShardPlacement placement, List<String> slow) {
    this.executors = executors;
    this.placement = placement;
    avoided.addAll(slow);
    List<List<String>> candidates = new ArrayList<>();
    for (int shard = 0; shard < placement.shards(); shard++) {
      List<String> nodes =
          withoutAvoided(onReplicas(shard)).stream().map(RegisteredExecutor::node).toList();
      // A name of its own keeps a shard without any from being balanced against the others.
      candidates.add(nodes.isEmpty() ? List.of("#" + shard) : nodes);
    }
    for (List<String> balanced : TaskAssigner.balance(candidates, node -> 1)) {
      List<RegisteredExecutor> holders = new ArrayList<>(onReplicas(chosen.size()));
      holders.sort(Comparator.comparing(holder -> !holder.node().equals(balanced.get(0))));
      chosen.add(holders);
    }
  }

  /** For the rest of the epoch, except for shards that have no other holder. */
  synchronized void avoid(List<String> nodes) {
    avoided.addAll(nodes);
  }

  /** In Spark's notation. Empty if any executor will do. */
  List<String> of(int shard) {
    List<String> locations = new ArrayList<>();
    for (RegisteredExecutor executor : preferred(shard)) {
      String host = executor.host();
      locations.add(locations.isEmpty() ? "executor_" + host + "_" + executor.id() : host);
    }
    return locations;
  }

  /** The nodes that come first for some shard. */
  Set<String> preferredNodes() {
    Set<String> nodes = new TreeSet<>();
    for (int shard = 0; shard < chosen.size(); shard++) {
      preferred(shard).stream().findFirst().ifPresent(first -> nodes.add(first.node()));
    }
    return nodes;
  }

  private List<RegisteredExecutor> preferred(int shard) {
    if (shard >= chosen.size()) {
      return List.of();
    }
    List<RegisteredExecutor> left = chosen.get(shard).stream().filter(this::isUsable).toList();
    return left.isEmpty() ? oldestOnReplicas(shard) : withoutAvoided(left);
  }

  /** A node whose executors keep dying always has the newest. Spark numbers them in order. */
  private List<RegisteredExecutor> oldestOnReplicas(int shard) {
    return onReplicas(shard).stream()
        .sorted(Comparator.comparingInt(executor -> Integer.parseInt(executor.id())))
        .limit(1)
        .toList();
  }

  private synchronized List<RegisteredExecutor> withoutAvoided(List<RegisteredExecutor> all) {
    List<RegisteredExecutor> others =
        all.stream().filter(it -> !avoided.contains(it.node())).toList();
    return others.isEmpty() ? all : others;
  }

  private boolean isUsable(RegisteredExecutor executor) {
    return executors.usableOn(executor.node()).equals(Optional.of(executor));
  }

  private List<RegisteredExecutor> onReplicas(int shard) {
    return placement.copies().get(shard).storingNodes().stream()
        .map(executors::usableOn)
        .flatMap(Optional::stream)
        .limit(ShardPlacement.SERVING_REPLICAS)
        .toList();
  }
}
