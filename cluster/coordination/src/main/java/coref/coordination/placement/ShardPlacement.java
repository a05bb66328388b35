package coref.coordination.placement;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Which nodes hold each shard. Any node can fetch any segment, so a stale placement costs time and
 * never a right answer.
 */
public record ShardPlacement(List<Replicas> copies) {
  /** How many nodes hold a shard. */
  public static final int SERVING_REPLICAS = 2;

  /** Before the first distributor has placed anything. */
  public static final ShardPlacement NONE = new ShardPlacement(List.of());

  /**
   * The nodes of one shard. The two lists differ while it moves.
   *
   * @param holders those that have loaded it
   * @param planned those that should hold it. The first runs its tasks
   */
  public record Replicas(List<String> holders, List<String> planned) {
    static final Replicas NONE = new Replicas(List.of(), List.of());

    /** Every node that keeps its files, best first: one that has to fetch them comes last. */
    public List<String> storingNodes() {
      return Stream.of(
              planned.stream().filter(holders::contains), holders.stream(), planned.stream())
          .flatMap(nodes -> nodes)
          .distinct()
          .toList();
    }

    /** Those that are taking it over from others, and may lack its files. */
    public List<String> fetching() {
      return holders.isEmpty() ? List.of() : joining();
    }

    boolean isFullyServed(Predicate<String> live) {
      return holders.stream().filter(live).count() >= SERVING_REPLICAS;
    }

    /** The planned nodes that have yet to load it. */
    List<String> joining() {
      return planned.stream().filter(node -> !holders.contains(node)).toList();
    }

    /**
     * The replicas once a node has loaded the shard. A holder is replaced only here, by a node that
     * can answer already, and one that is down is replaced first.
     */
    Replicas loadedBy(String node, Predicate<String> live) {
      if (!planned.contains(node)) {
        return this;
      }
      Stream<String> ready = planned.stream().filter(n -> n.equals(node) || holders.contains(n));
      Stream<String> former = holders.stream().sorted(Comparator.comparing(live.negate()::test));
      return new Replicas(
          Stream.concat(ready, former).distinct().limit(SERVING_REPLICAS).toList(), planned);
    }
  }

  static ShardPlacement unplaced(int shards) {
    return new ShardPlacement(Collections.nCopies(shards, Replicas.NONE));
  }

  public int shards() {
    return copies.size();
  }

  /** The ids of the nodes to ask about a shard, best first. They may be down. */
  public List<String> servingNodes(int shard) {
    return shard < shards() ? copies.get(shard).holders() : List.of();
  }

  /** The same for a shard of a snapshot that has so many: see {@link #forShards}. */
  public List<String> servingNodes(int shard, int ofShards) {
    return replicasOf(shard, ofShards).holders();
  }

  /**
   * The placement for a snapshot with so many shards, which may be from before or after a split.
   * Each shard is on the nodes that have its first key.
   */
  public ShardPlacement forShards(int count) {
    return count == shards()
        ? this
        : new ShardPlacement(
            IntStream.range(0, count).mapToObj(shard -> replicasOf(shard, count)).toList());
  }

  private Replicas replicasOf(int shard, int ofShards) {
    return copies.isEmpty()
        ? Replicas.NONE
        : copies.get((int) ((long) shard * shards() / ofShards));
  }

  /** The shards whose files a node keeps: those it holds, and those on their way to it. */
  public Set<Integer> shardsStoredOn(String node) {
    Set<Integer> stored = new TreeSet<>();
    for (int shard = 0; shard < shards(); shard++) {
      if (copies.get(shard).holders.contains(node) || copies.get(shard).planned.contains(node)) {
        stored.add(shard);
      }
    }
    return stored;
  }

  /** For each node, the shards that name it in this role. */
  Map<String, Set<Integer>> byNode(Function<Replicas, List<String>> role) {
    Map<String, Set<Integer>> shardsOf = new TreeMap<>();
    for (int shard = 0; shard < shards(); shard++) {
      for (String node : role.apply(copies.get(shard))) {
        shardsOf.computeIfAbsent(node, any -> new TreeSet<>()).add(shard);
      }
    }
    return shardsOf;
  }

  ShardPlacement loadedBy(String node, Set<Integer> shards, Predicate<String> live) {
    List<Replicas> changed = new ArrayList<>(copies);
    shards.forEach(shard -> changed.set(shard, copies.get(shard).loadedBy(node, live)));
    return new ShardPlacement(changed);
  }
}
