package coref.query.links;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;

/**
 * Lists the paths of one length that pass no entity twice, in the order of their ids. It is a
 * depth-first search that enters only entities which are near enough to the end.
 */
final class SimplePaths {
  /** The most links that the search looks at. */
  private static final int MAX_STEPS = 2_000_000;

  private final TieGraph graph;
  private final long end;
  private final long[] path;
  private final Long2IntMap distances = new Long2IntOpenHashMap();
  private final Long2ObjectMap<long[]> neighbours = new Long2ObjectOpenHashMap<>();
  private final List<long[]> found = new ArrayList<>();
  private long steps;

  SimplePaths(TieGraph graph, long end, int hops) {
    this.graph = graph;
    this.end = end;
    this.path = new long[hops + 1];
  }

  /** At most {@code limit} of them. Call it once. */
  List<long[]> from(long start, int limit) {
    distances.defaultReturnValue(Integer.MAX_VALUE);
    distances.put(start, Integer.MAX_VALUE);
    distances.put(end, 0);
    LongSet level = LongSet.of(end);
    for (int distance = 1; distance < path.length - 1; distance++) {
      level = graph.neighboursOf(level);
      level.removeIf((long entity) -> distances.containsKey(entity));
      for (long entity : level) {
        distances.put(entity, distance);
      }
    }
    path[0] = start;
    extend(1, limit);
    return found;
  }

  /** Whether paths may be missing, since the search took too long. */
  boolean gaveUp() {
    return steps > MAX_STEPS;
  }

  private void extend(int length, int limit) {
    int hopsLeft = path.length - 1 - length;
    for (long next : neighbours.computeIfAbsent(path[length - 1], this::neighboursOf)) {
      if (found.size() == limit || ++steps > MAX_STEPS) {
        return;
      }
      if (distances.get(next) > hopsLeft || (next == end && hopsLeft > 0) || has(next, length)) {
        continue;
      }
      path[length] = next;
      if (hopsLeft == 0) {
        found.add(path.clone());
      } else {
        extend(length + 1, limit);
      }
    }
  }

  private long[] neighboursOf(long entity) {
    LongSet all = graph.neighboursOf(LongSet.of(entity));
    steps += all.size();
    return all.longStream().filter(distances::containsKey).sorted().toArray();
  }

  private boolean has(long entity, int length) {
    for (int i = 0; i < length; i++) {
      if (path[i] == entity) {
        return true;
      }
    }
    return false;
  }
}
