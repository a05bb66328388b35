package coref.cluster.spark;

import coref.cluster.placement.Placement;
import coref.cluster.placement.Runners;
import coref.cluster.spark.ExecutorRegistry.Executor;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.ToDoubleFunction;

/**
 * Where the tasks of one epoch prefer to run: on the executor of the shard's runner, and then on
 * the host of its other holder. A shard whose executor is lost stays with the other holder until
 * the epoch ends, since its writes are cached there by then and the replacement starts cold.
 */
final class Locality {
  private final ExecutorRegistry executors;
  private final Placement placement;

  /** By shard, the holders' executors as the epoch began, the runner's first. */
  private final List<List<Executor>> chosen = new ArrayList<>();

  /**
   * @param slowdown how long a node takes for a shard, as a multiple of what is usual
   */
  Locality(ExecutorRegistry executors, Placement placement, ToDoubleFunction<String> slowdown) {
    this.executors = executors;
    this.placement = placement;
    List<List<String>> candidates = new ArrayList<>();
    for (int shard = 0; shard < placement.shards(); shard++) {
      List<String> nodes = onHolders(shard).stream().map(Executor::node).toList();
      // A name of its own keeps a shard without any from being balanced against the others.
      candidates.add(nodes.isEmpty() ? List.of("#" + shard) : nodes);
    }
    for (List<String> nodes : Runners.balance(candidates, slowdown)) {
      chosen.add(nodes.stream().map(executors::usableOn).flatMap(Optional::stream).toList());
    }
  }

  /** In Spark's notation. Empty if any executor will do. */
  List<String> of(int shard) {
    if (shard >= chosen.size()) {
      return List.of();
    }
    List<Executor> left = chosen.get(shard).stream().filter(this::isUsable).toList();
    List<String> locations = new ArrayList<>();
    for (Executor executor : left.isEmpty() ? onHolders(shard) : left) {
      locations.add(
          locations.isEmpty()
              ? "executor_" + executor.host() + "_" + executor.id()
              : executor.host());
    }
    return locations;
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
