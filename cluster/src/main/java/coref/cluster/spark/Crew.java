package coref.cluster.spark;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Lists;
import coref.cluster.placement.Placement;
import coref.cluster.placement.Placement.Copies;
import coref.cluster.placement.Runners;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The executors that have joined the driver, and which of them get each shard's tasks. */
final class Crew {
  private static final Logger LOG = LoggerFactory.getLogger(Crew.class);

  /** Long enough for a JVM to start, which is cheaper than fetching its shards elsewhere. */
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  /** All that decides where tasks run. While it lasts, they stay where their rows are cached. */
  private record Situation(Placement placement, List<String> usable, Set<String> slow) {
    List<List<String>> assign() {
      List<List<String>> candidates = new ArrayList<>();
      for (int shard = 0; shard < placement.shards() && !usable.isEmpty(); shard++) {
        candidates.add(candidates(shard));
      }
      return Runners.balance(candidates);
    }

    private List<String> candidates(int shard) {
      Copies copies = placement.copies().get(shard);
      List<String> keepers = copies.keepers().stream().filter(usable::contains).toList();
      if (keepers.isEmpty()) {
        return List.of(usable.get(shard % usable.size()));
      }
      List<String> quick = keepers.stream().filter(node -> !slow.contains(node)).toList();
      return (quick.isEmpty() ? keepers : quick).stream().limit(Placement.HOLDERS).toList();
    }
  }

  private final Supplier<Placement> placement;
  private final Stragglers stragglers;
  private final NavigableMap<String, String> executorOf = new TreeMap<>();
  private final Map<String, Integer> coresOf = new HashMap<>();
  private final Map<String, String> blamed = new HashMap<>();
  private long changedAt = System.nanoTime();
  private Situation situation;
  private List<List<String>> assignment;

  Crew(Supplier<Placement> placement, Stragglers stragglers) {
    this.placement = placement;
    this.stragglers = stragglers;
  }

  /** What Spark takes for the node's host. Its locations cannot hold an underscore. */
  static String hostOf(String node) {
    return node.replace('_', '~');
  }

  synchronized void joined(String host, String executor, int cores) {
    String node = host.replace('~', '_');
    LOG.info("Executor {} joined from {}", executor, node);
    executorOf.put(node, executor);
    coresOf.put(node, cores);
    stragglers.started(node);
    changedAt = System.nanoTime();
  }

  synchronized void left(String executor) {
    executorOf.values().remove(executor);
    changedAt = System.nanoTime();
  }

  /** Goes on without an executor that failed a task, or could not deliver what it had made. */
  synchronized void blame(String executor, String why) {
    blamed.put(executor, why);
  }

  /** What went wrong on which node in this epoch. */
  synchronized Map<String, String> faults() {
    Map<String, String> faults = new TreeMap<>(executorOf);
    faults.values().retainAll(blamed.keySet());
    faults.replaceAll((node, executor) -> blamed.get(executor));
    return faults;
  }

  synchronized void forgiveAll() {
    blamed.clear();
  }

  synchronized List<String> nodes() {
    return List.copyOf(executorOf.keySet());
  }

  /** Waits until every shard has an executor beside its files, or none seems to be on its way. */
  void awaitExecutors() throws IOException, InterruptedException {
    long began = System.nanoTime();
    while (!isComplete()) {
      if (System.nanoTime() - began > PATIENCE.toNanos()) {
        if (nodes().isEmpty()) {
          throw new IOException("No executor has joined. See logs/executor.log on any node.");
        }
        return;
      }
      MILLISECONDS.sleep(50);
    }
  }

  private synchronized boolean isComplete() {
    boolean settled = !executorOf.isEmpty() && System.nanoTime() - changedAt > PATIENCE.toNanos();
    return settled
        || placement.get().copies().stream()
            .allMatch(copies -> copies.keepers().stream().anyMatch(executorOf::containsKey));
  }

  /** For each shard its runner, and a second node if there is one. Empty without executors. */
  private List<List<String>> assignment() {
    Situation now =
        new Situation(placement.get(), hasSharedFault() ? nodes() : blameless(), stragglers.slow());
    if (!now.equals(situation)) {
      situation = now;
      assignment = now.assign();
    }
    return assignment;
  }

  private List<String> blameless() {
    return executorOf.keySet().stream()
        .filter(node -> !blamed.containsKey(executorOf.get(node)))
        .toList();
  }

  /**
   * When most fail, the cause is not in them. Moving their shards would only add to the trouble.
   */
  synchronized boolean hasSharedFault() {
    return !executorOf.isEmpty() && 2 * blameless().size() <= executorOf.size();
  }

  synchronized List<String> runners() {
    return assignment().stream().map(nodes -> nodes.get(0)).toList();
  }

  /** The ids of the executors that have neither failed in this epoch nor been found slow. */
  synchronized Set<String> fitExecutors() {
    Map<String, String> fit = new HashMap<>(executorOf);
    fit.keySet().removeAll(stragglers.slow());
    fit.values().removeAll(blamed.keySet());
    return Set.copyOf(fit.values());
  }

  /** Deals each runner's shards to its cores. */
  synchronized Bundles bundleByCore() throws IOException {
    List<String> runners = runners();
    if (runners.isEmpty()) {
      throw new IOException("The last executor has left");
    }
    List<List<Integer>> shards = new ArrayList<>();
    List<String> homes = new ArrayList<>();
    for (String node : executorOf.keySet()) {
      List<Integer> own =
          IntStream.range(0, runners.size())
              .filter(s -> runners.get(s).equals(node))
              .boxed()
              .toList();
      int each = Math.max(1, (own.size() + coresOf.get(node) - 1) / coresOf.get(node));
      for (List<Integer> bundle : Lists.partition(own, each)) {
        shards.add(bundle);
        homes.add(location(node));
      }
    }
    return new Bundles.ByCore(this, shards, homes, runners, fitExecutors());
  }

  private String location(String node) {
    return "executor_" + hostOf(node) + "_" + executorOf.get(node);
  }

  /** Where a shard's task may run now, in Spark's notation: see {@link PinnedScheduler}. */
  synchronized List<String> locations(int shard) {
    List<List<String>> assignment = assignment();
    if (assignment.isEmpty()) {
      return List.of();
    }
    List<String> nodes = assignment.get(shard);
    List<String> locations = new ArrayList<>(nodes.stream().map(Crew::hostOf).toList());
    locations.set(0, location(nodes.get(0)));
    return locations;
  }
}
