package coref.coordination.placement;

import coref.dataflow.codec.Hashes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Keeps nodes with adjacent names from serving the same shards more often than random ones would.
 * Such nodes tend to share a rack, and to be rebooted together. See journal/scattering-copies.md.
 */
final class NeighbourSeparation {
  /** Nodes are neighbours if they are fewer places apart by name. */
  private static final int DISTANCE = 8;

  /** In a smaller cluster most nodes are neighbours. */
  private static final int MIN_NODES = 2 * DISTANCE + 1;

  /**
   * Of the shards that chance would put on neighbours. Less than all, since the nearest ones count
   * most.
   */
  private static final double TOLERATED_SHARE = 0.5;

  /** In a step, one node of so many fetches a shard. */
  private static final int NODES_PER_MOVE = 8;

  private final Map<String, Integer> places = new HashMap<>();
  private final boolean applies;

  /** Where there are several zones, those keep the copies apart. */
  NeighbourSeparation(Map<String, String> zoneByNode) {
    zoneByNode.keySet().stream().sorted().forEach(node -> places.put(node, places.size()));
    applies = places.size() >= MIN_NODES && Set.copyOf(zoneByNode.values()).size() == 1;
  }

  /** Whether the node is a neighbour of any of the others. */
  boolean isBeside(String node, List<String> others) {
    for (String other : others) {
      if (applies && Math.abs(places.get(other) - places.get(node)) < DISTANCE) {
        return true;
      }
    }
    return false;
  }

  /**
   * The next plan, in which a few shards on neighbours have exchanged one server with another
   * shard, so that no node's load changes. Empty if few shards are on neighbours.
   */
  Optional<List<List<String>>> step(List<List<String>> planned) {
    if (!applies) {
      return Optional.empty();
    }
    List<Integer> onNeighbours =
        IntStream.range(0, planned.size())
            .filter(i -> areNeighbours(planned.get(i)))
            .boxed()
            .toList();
    long excess = onNeighbours.size() - Math.round(TOLERATED_SHARE * chance() * planned.size());
    if (excess <= 0) {
      return Optional.empty();
    }
    List<Integer> open = new ArrayList<>(onNeighbours);
    open.sort(Comparator.comparingLong(shard -> Hashes.of(shard, excess)));
    List<List<String>> next = new ArrayList<>(planned);
    Set<String> fetching = new HashSet<>();
    long moves = Math.min(excess, places.size() / NODES_PER_MOVE);
    while (open.size() > 1 && fetching.size() < moves) {
      int shard = open.remove(open.size() - 1);
      open.stream()
          .filter(other -> canExchange(next.get(shard), next.get(other), fetching))
          .findFirst()
          .ifPresent(
              other -> {
                open.remove(other);
                List<String> one = next.get(shard);
                List<String> two = next.get(other);
                next.set(shard, List.of(one.get(0), two.get(1)));
                next.set(other, List.of(two.get(0), one.get(1)));
                fetching.addAll(List.of(one.get(1), two.get(1)));
              });
    }
    return fetching.isEmpty() ? Optional.empty() : Optional.of(next);
  }

  private boolean canExchange(List<String> one, List<String> two, Set<String> fetching) {
    return !fetching.contains(one.get(1))
        && !fetching.contains(two.get(1))
        && !areNeighbours(List.of(one.get(0), two.get(1)))
        && !areNeighbours(List.of(two.get(0), one.get(1)));
  }

  private boolean areNeighbours(List<String> servers) {
    return servers.size() > 1 && isBeside(servers.get(0), servers.subList(1, servers.size()));
  }

  /** That two random nodes are neighbours. */
  private double chance() {
    double nodes = places.size();
    return (DISTANCE - 1) * (2 * nodes - DISTANCE) / (nodes * (nodes - 1));
  }
}
