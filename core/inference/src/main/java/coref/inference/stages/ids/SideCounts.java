package coref.inference.stages.ids;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.IdHistory;
import coref.inference.schema.MergeSide;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * How many of some mentions are on each side of one id's merges.
 *
 * @param byMerge by {@link MergeSide#merge}, without zeros. It is never changed
 */
record SideCounts(NavigableMap<Long, Long> byMerge) {
  static final SideCounts NONE = new SideCounts(Collections.emptyNavigableMap());

  /** By the mentions that the id named before its oldest merge, then before the next, and so on. */
  static final Comparator<SideCounts> OWN_SIDE_FIRST =
      (one, other) -> {
        Map.Entry<Long, Long> oldest =
            other.plus(one.times(-1)).byMerge.higherEntry(MergeSide.JOINED);
        return oldest == null ? 0 : Long.signum(oldest.getValue());
      };

  static SideCounts of(long merge, long mentions) {
    return new SideCounts(new TreeMap<>(Map.of(merge, mentions)));
  }

  static SideCounts ofMention(long id, IdHistory history) {
    SideCounts counts = NONE;
    for (MergeSide side : history.sides()) {
      if (side.id() == id) {
        counts = counts.plus(of(side.merge(), 1));
      }
    }
    return counts;
  }

  SideCounts plus(SideCounts other) {
    if (other.isEmpty()) {
      return this;
    }
    NavigableMap<Long, Long> sums = new TreeMap<>(byMerge);
    other.byMerge.forEach((merge, mentions) -> sums.merge(merge, mentions, Long::sum));
    sums.values().removeIf(mentions -> mentions == 0);
    return new SideCounts(sums);
  }

  SideCounts times(int factor) {
    if (factor == 0 || isEmpty()) {
      return NONE;
    }
    NavigableMap<Long, Long> products = new TreeMap<>(byMerge);
    products.replaceAll((merge, mentions) -> factor * mentions);
    return new SideCounts(products);
  }

  boolean isEmpty() {
    return byMerge.isEmpty();
  }

  boolean hasJoined() {
    return byMerge.containsKey(MergeSide.JOINED);
  }

  long nextMerge() {
    return 1 + (isEmpty() ? MergeSide.JOINED : byMerge.lastKey());
  }

  static SideCounts read(ByteReader in) {
    NavigableMap<Long, Long> byMerge = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      byMerge.put(in.varint(), in.signed());
    }
    return byMerge.isEmpty() ? NONE : new SideCounts(byMerge);
  }

  void writeTo(ByteWriter out) {
    out.varint(byMerge.size());
    byMerge.forEach((merge, mentions) -> out.varint(merge).signed(mentions));
  }
}
