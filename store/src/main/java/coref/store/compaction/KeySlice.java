package coref.store.compaction;

import coref.inference.dataflow.Sharding;
import coref.inference.dataflow.Table;
import coref.store.segment.Layer;
import java.util.ArrayList;
import java.util.List;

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
