package coref.store.compaction;

import coref.dataflow.Sharding;
import coref.dataflow.Table;
import coref.store.segment.Layer;
import coref.store.snapshot.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/** A range of a shard's keys, both ends included. */
record KeySlice(long first, long last) {
  static KeySlice of(Sharding sharding, int shard) {
    return new KeySlice(sharding.firstKey(shard), sharding.lastKey(shard));
  }

  /** Equal parts, in order. Their number is a power of two. */
  List<KeySlice> split(int parts) {
    long width = (last - first) / parts + 1;
    List<KeySlice> slices = new ArrayList<>();
    for (int i = 0; i < parts; i++) {
      slices.add(new KeySlice(first + i * width, first + (i + 1) * width - 1));
    }
    return slices;
  }

  /**
   * About as many parts, each of which every segment covers wholly or not at all. They are the
   * equal parts, unless the segments date from before a split into halves of unequal size. Then a
   * bound of a segment takes the place of the nearest regular one.
   */
  List<KeySlice> splitAlong(List<Segment> segments, int parts) {
    NavigableSet<Long> ends = new TreeSet<>(List.of(first - 1, last));
    for (Segment segment : segments) {
      ends.add(segment.firstKey() - 1);
      ends.add(segment.lastKey());
    }
    for (KeySlice regular : split(parts).subList(0, parts - 1)) {
      long tolerance = (regular.last - regular.first) / 2;
      if (ends.subSet(regular.last - tolerance, regular.last + tolerance).isEmpty()) {
        ends.add(regular.last);
      }
    }
    return ends.subSet(first, true, last, true).stream()
        .map(end -> new KeySlice(ends.lower(end) + 1, end))
        .toList();
  }

  boolean contains(KeySlice other) {
    return first <= other.first && other.last <= last;
  }

  boolean isCoveredBy(Layer layer) {
    return layer.firstKey() <= first && last <= layer.lastKey();
  }

  /** This slice, a later one, and all between them. */
  KeySlice upTo(KeySlice later) {
    return new KeySlice(first, later.last);
  }

  /** About how many bytes a segment needs for the layer's rows in this slice. */
  long bytesOf(Layer layer) {
    long bytes = 0;
    for (Table table : layer.tables()) {
      bytes += table.kind() == Table.Kind.SCRATCH ? 0 : layer.bytes(table.id(), first, last);
    }
    return bytes;
  }

  long bytesOf(List<Layer> layers) {
    return layers.stream().mapToLong(this::bytesOf).sum();
  }
}
