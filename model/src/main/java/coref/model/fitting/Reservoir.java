package coref.model.fitting;

import coref.model.ByteReader;
import coref.model.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Of items that come in groups, the groups with the lowest hashes, as many as fit whole. Of a large
 * group it keeps the items of lowest rank. What is kept does not depend on the order of offers.
 */
public final class Reservoir {
  private record Item(long rank, byte[] bytes) {}

  private static final Comparator<Item> ORDER =
      Comparator.comparingLong(Item::rank).thenComparing(Item::bytes, Arrays::compare);

  private final int capacity;
  private final int perGroup;
  private final TreeMap<Long, TreeSet<Item>> groups = new TreeMap<>();
  private int size;

  /** The lowest group that did not fit. */
  private long limit = Long.MAX_VALUE;

  public Reservoir(int capacity, int perGroup) {
    this.capacity = capacity;
    this.perGroup = perGroup;
  }

  public boolean wants(long group) {
    return group < limit;
  }

  /** Whether no group was turned away. */
  public boolean isWhole() {
    return limit == Long.MAX_VALUE;
  }

  public void offer(long group, long rank, byte[] bytes) {
    if (!wants(group)) {
      return;
    }
    TreeSet<Item> items = groups.computeIfAbsent(group, g -> new TreeSet<>(ORDER));
    size += items.add(new Item(rank, bytes)) ? 1 : 0;
    if (items.size() > perGroup) {
      items.pollLast();
      size--;
    }
    if (size > capacity) {
      lowerLimit(groups.lastKey());
    }
  }

  private void lowerLimit(long group) {
    limit = Math.min(limit, group);
    while (!groups.isEmpty() && groups.lastKey() >= limit) {
      size -= groups.pollLastEntry().getValue().size();
    }
  }

  public List<byte[]> items() {
    List<byte[]> all = new ArrayList<>(size);
    groups.values().forEach(items -> items.forEach(item -> all.add(item.bytes)));
    return all;
  }

  public void writeTo(ByteWriter out) {
    out.fixed64(limit).varint(size);
    groups.forEach(
        (group, items) ->
            items.forEach(item -> out.fixed64(group).signed(item.rank).bytes(item.bytes)));
  }

  /** Adds what another wrote. A group that it turned away would be incomplete here, so it goes. */
  public void merge(ByteReader in) {
    lowerLimit(in.fixed64());
    for (int left = in.count(); left > 0; left--) {
      offer(in.fixed64(), in.signed(), in.bytes());
    }
  }
}
