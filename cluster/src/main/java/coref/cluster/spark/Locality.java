package coref.cluster.spark;

import coref.cluster.placement.Placement;
import coref.cluster.placement.Runners;
import coref.cluster.spark.ExecutorRegistry.Executor;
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
final class Locality {
  private final ExecutorRegistry executors;
  private final Placement placement;
  private final Set<String> avoided = new HashSet<>();

  /** By shard, the holders' executors as the epoch began, the runner's first. */
  private final List<List<Executor>> chosen = new ArrayList<>();

  Locality(ExecutorRegistry executors, Placement placement, List<String> slow) {
    this.executors = executors;
    this.placement = placement;
    avoided.addAll(slow);
    List<List<String>> candidates = new ArrayList<>();
    for (int shard = 0; shard < placement.shards(); shard++) {
      List<String> nodes = withoutAvoided(onHolders(shard)).stream().map(Executor::node).toList();
      // A name of its own keeps a shard without any from being balanced against the others.
      candidates.add(nodes.isEmpty() ? List.of("#" + shard) : nodes);
    }
    for (List<String> balanced : Runners.balance(candidates, node -> 1)) {
      List<Executor> holders = new ArrayList<>(onHolders(chosen.size()));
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
    for (Executor executor : preferred(shard)) {
      String host = executor.host();
      locations.add(locations.isEmpty() ? "executor_" + host + "_" + executor.id() : host);
    }
    return locations;
  }

  /** The nodes that come first for some shard. */
  Set<String> runners() {
    Set<String> nodes = new TreeSet<>();
    for (int shard = 0; shard < chosen.size(); shard++) {
      preferred(shard).stream().findFirst().ifPresent(first -> nodes.add(first.node()));
    }
    return nodes;
  }

  private List<Executor> preferred(int shard) {
    if (shard >= chosen.size()) {
      return List.of();
    }
    List<Executor> left = chosen.get(shard).stream().filter(this::isUsable).toList();
    return left.isEmpty() ? oldestOnHolders(shard) : withoutAvoided(left);
  }

  /** A node whose executors keep dying always has the newest. Spark numbers them in order. */
  private List<Executor> oldestOnHolders(int shard) {
    return onHolders(shard).stream()
        .sorted(Comparator.comparingInt(executor -> Integer.parseInt(executor.id())))
        .limit(1)
        .toList();
  }

  private synchronized List<Executor> withoutAvoided(List<Executor> all) {
    List<Executor> others = all.stream().filter(it -> !avoided.contains(it.node())).toList();
    return others.isEmpty() ? all : others;
  }

  private boolean isUsable(Executor executor) {
    return executors.usableOn(executor.node()).equals(Optional.of(executor));
  }

  private List<Executor> onHolders(int shard) {
    return placement.copies().get(shard).keepers().stream()
        .map(executors::usableOn)
        .flatMap(Optional::stream)
        .limit(Placement.HOLDERS)
        .toList();
  }
}
