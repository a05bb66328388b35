package coref.cluster.spark;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Which shards each Spark task runs, for the length of an epoch.
 *
 * <p>With a task for each shard, Spark can move any one of them to the shard's second holder. But
 * an exchange then has a block for each pair of shards, and in a small epoch that is most of the
 * cost. With a task for each core there are far fewer. No other node holds all the shards of such a
 * task, so when its executor fails, the epoch has to begin again.
 */
sealed interface Bundles {
  /** For each task, its shards. */
  List<List<Integer>> shards();

  /** Where a task may run now, in Spark's notation: see {@link PinnedScheduler}. */
  List<String> locations(int task);

  /** For each shard, the node that should run it. */
  List<String> runners();

  /** Whether the epoch can go on with these tasks. */
  boolean areViable();

  /** A task for each shard, wherever the crew wants it at the time. */
  record ByShard(Crew crew, int count) implements Bundles {
    @Override
    public List<List<Integer>> shards() {
      return IntStream.range(0, count).mapToObj(List::of).toList();
    }

    @Override
    public List<String> locations(int task) {
      return crew.locations(task);
    }

    @Override
    public List<String> runners() {
      return crew.runners();
    }

    @Override
    public boolean areViable() {
      return true;
    }
  }

  /**
   * A task for each core, on the executors as they were.
   *
   * @param fit the executors that were in good order then
   */
  record ByCore(
      Crew crew,
      List<List<Integer>> shards,
      List<String> homes,
      List<String> runners,
      Set<String> fit)
      implements Bundles {

    @Override
    public List<String> locations(int task) {
      return List.of(homes.get(task));
    }

    @Override
    public boolean areViable() {
      return crew.fitExecutors().containsAll(fit);
    }
  }
}
