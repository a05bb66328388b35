package coref.cluster.placement;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Which nodes hold each shard. Any node can fetch any segment, so a stale placement costs time and
 * never a right answer.
 */
public record Placement(List<Copies> copies) {
  /** How many nodes hold a shard. */
  public static final int HOLDERS = 2;

  /** Before the first distributor has placed anything. */
  public static final Placement NONE = new Placement(List.of());

  /**
   * The nodes of one shard. The two lists differ while it moves.
   *
   * @param holders those that have loaded it
   * @param planned those that should hold it. The first runs its tasks
   */
  public record Copies(List<String> holders, List<String> planned) {
    static final Copies NONE = new Copies(List.of(), List.of());

    Stream<String> keepers() {
      return Stream.concat(holders.stream(), planned.stream()).distinct();
    }
  }

  static Placement unplaced(int shards) {
    return new Placement(Collections.nCopies(shards, Copies.NONE));
  }

  public int shards() {
    return copies.size();
  }

  /** The ids of the nodes to ask about a shard, best first. They may be down. */
  public List<String> holders(int shard) {
    return shard < shards() ? copies.get(shard).holders() : List.of();
  }

  /** The shards whose files a node keeps: those it holds, and those on their way to it. */
  public Set<Integer> keptBy(String node) {
    Set<Integer> kept = new TreeSet<>();
    for (int shard = 0; shard < shards(); shard++) {
      if (copies.get(shard).keepers().anyMatch(node::equals)) {
        kept.add(shard);
      }
    }
    return kept;
  }
}
