package coref.model.sampling;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * A bottom-k sample of groups: keeps the groups with the lowest hashes, as many as fit whole. Of a
 * large group it keeps the items of lowest rank. What is kept does not depend on the order of
 * offers.
 *
 * <p>Items of a group that have one rank are versions of one thing, and only one is kept. A long
 * item counts as several, so that the bytes are bounded as well.
 */
public final class GroupReservoir {
  private static final int ORDINARY_BYTES = 512;

  private static final byte[] NO_BYTES = {};

  private record Item(long rank, byte[] bytes) {
    int weight() {
      return Math.max(1, bytes.length / ORDINARY_BYTES);
    }
  }

  private final class ItemGroup {
    final TreeSet<Item> items = new TreeSet<>(ORDER);
    int weight;

    /** The lowest item that did not fit, or null. */
    Item limit;

    void offer(Item item) {
      Item repeat = items.ceiling(new Item(item.rank, NO_BYTES));
      if (repeat != null && repeat.rank == item.rank) {
        if (ORDER.compare(repeat, item) <= 0) {
          return;
        }
        items.remove(repeat);
        weight -= repeat.weight();
      }
      if ((limit == null || item.rank < limit.rank) && items.add(item)) {
        weight += item.weight();
      }
      while (weight > perGroup && items.size() > 1) {
        limit = items.pollLast();
        weight -= limit.weight();
      }
    }

    /** A full group takes the same room whichever items it ends up with. */
    int size() {
      return limit == null ? weight : perGroup;
    }
  }

  private static final Comparator<Item> ORDER =
      Comparator.comparingLong(Item::rank).thenComparing(Item::bytes, Arrays::compare);

  private int capacity;
  private final int perGroup;
  private final TreeMap<Long, ItemGroup> groups = new TreeMap<>();
  private int size;

  /** The lowest group that did not fit. */
  private long limit = Long.MAX_VALUE;

  public GroupReservoir(int capacity, int perGroup) {
    this.capacity = capacity;
    this.perGroup = perGroup;
  }

  public boolean wants(long group) {
    return group < limit;
  }

  /** Whether no group was turned away. */
  public boolean isComplete() {
    return limit == Long.MAX_VALUE;
  }

  /** About how many distinct groups were offered, if their hashes are spread over all longs. */
  public double estimatedGroups() {
    return groups.size() / (limit * 0x1p-64 + 0.5);
  }

  public void offer(long group, long rank, byte[] bytes) {
    if (!wants(group)) {
      return;
    }
    ItemGroup kept = groups.computeIfAbsent(group, g -> new ItemGroup());
    size -= kept.size();
    kept.offer(new Item(rank, bytes));
    size += kept.size();
    dropExcess();
  }

  /** Goes on as if it had always had three quarters of its capacity. */
  public void shrink() {
    capacity -= capacity / 4;
    dropExcess();
  }

  private void dropExcess() {
    while (size > capacity) {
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
    groups.values().forEach(group -> group.items.forEach(item -> all.add(item.bytes)));
    return all;
  }

  /** The items, by group. */
  List<List<byte[]>> groups() {
    return groups.values().stream()
        .map(group -> group.items.stream().map(Item::bytes).toList())
        .toList();
  }

  public void writeTo(ByteWriter out) {
    out.fixed64(limit).varint(groups.values().stream().mapToLong(kept -> kept.items.size()).sum());
    groups.forEach(
        (group, kept) ->
            kept.items.forEach(item -> out.fixed64(group).signed(item.rank).bytes(item.bytes)));
  }

  /** As {@link #merge}, for some of another's items. */
  public void mergeOnly(GroupReservoir other, Predicate<byte[]> wanted) {
    lowerLimit(other.limit);
    other.groups.forEach(
        (group, kept) ->
            kept.items.stream()
                .filter(item -> wanted.test(item.bytes))
                .forEach(item -> offer(group, item.rank, item.bytes)));
  }

  /** Adds what another wrote. A group that it turned away would be incomplete here, so it goes. */
  public void merge(ByteReader in) {
    lowerLimit(in.fixed64());
    for (int left = in.count(); left > 0; left--) {
      offer(in.fixed64(), in.signed(), in.bytes());
    }
  }
}
