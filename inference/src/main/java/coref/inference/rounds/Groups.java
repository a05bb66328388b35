package coref.inference.rounds;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Messages by the key that they are about, in the order in which rows are cheapest to read. */
final class Groups<T> {
  private final Long2ObjectOpenHashMap<List<T>> groups = new Long2ObjectOpenHashMap<>();

  interface Visitor<T> {
    void visit(long key, List<T> group);
  }

  void add(long key, T message) {
    groups.computeIfAbsent(key, (long absent) -> new ArrayList<>(1)).add(message);
  }

  /** Visits the groups by ascending key, and lets go of each. */
  void drain(Visitor<T> visitor) {
    long[] keys = groups.keySet().toLongArray();
    Arrays.sort(keys);
    for (long key : keys) {
      visitor.visit(key, groups.put(key, null));
    }
    groups.clear();
  }
}
