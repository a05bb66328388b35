package coref.store.compaction;

import coref.dataflow.Table;
import coref.store.lsm.LayerStack;
import coref.store.segment.Layer;
import coref.store.segment.RowCursor;
import java.util.ArrayList;
import java.util.List;

/**
 * Estimates how much of a stack is still needed. Keys are hashes, so merging the first few rows of
 * a slice shows what merging all of it would save.
 */
final class GarbageEstimator {
  private static final long SAMPLE_BYTES = 4 << 10;
  private static final int ROW_OVERHEAD = 8;

  /**
   * A table with a smaller part of a slice counts as live, since its sample costs as much as any.
   */
  private static final int SMALL_TABLE_DIVISOR = 32;

  private GarbageEstimator() {}

  /** About how many bytes a full merge of these slices would write. */
  static long liveBytes(List<Layer> layers, List<KeySlice> slices) {
    LayerStack stack = new LayerStack(layers);
    long live = 0;
    for (KeySlice slice : joinAlike(layers, slices)) {
      long minSampled =
          slice.bytesOf(layers.stream().filter(slice::isCoveredBy).toList()) / SMALL_TABLE_DIVISOR;
      for (Table table : stack.tables()) {
        live += liveBytes(stack, table, slice, minSampled);
      }
    }
    return live;
  }

  /** Neighbours that lie in the same layers need only one sample. */
  private static List<KeySlice> joinAlike(List<Layer> layers, List<KeySlice> slices) {
    List<KeySlice> joined = new ArrayList<>();
    for (KeySlice slice : slices) {
      KeySlice before = joined.isEmpty() ? null : joined.get(joined.size() - 1);
      if (before != null
          && layers.stream()
              .allMatch(layer -> before.isCoveredBy(layer) == slice.isCoveredBy(layer))) {
        joined.set(joined.size() - 1, before.upTo(slice));
      } else {
        joined.add(slice);
      }
    }
    return joined;
  }

  private static long liveBytes(LayerStack stack, Table table, KeySlice slice, long minSampled) {
    List<Layer> column = stack.column(table, slice.first());
    long stored = 0;
    long oldest = 0;
    for (Layer layer : column) {
      oldest = layer.bytes(table.id(), slice.first(), slice.last());
      stored += oldest;
    }
    if (column.size() < 2 || stored <= minSampled) {
      return stored;
    }
    double share = Math.min(1, (double) SAMPLE_BYTES * column.size() / stored);
    long last =
        slice.first()
            + Math.min(
                slice.last() - slice.first(), (long) (share * (slice.last() - slice.first())));
    long sampled = 0;
    for (Layer layer : column) {
      sampled += weigh(layer.cursor(table.id(), slice.first(), last));
    }
    double kept =
        sampled == 0
            ? 1
            : (double) weigh(stack.cursor(table, slice.first(), last, false)) / sampled;
    // One frequently written row can distort a sample. The floor keeps it from having the slice
    // merged for ever.
    return Math.max(oldest, (long) (stored * kept));
  }

  private static long weigh(RowCursor rows) {
    long bytes = 0;
    while (rows.next()) {
      bytes += ROW_OVERHEAD + rows.row().length;
    }
    return bytes;
  }
}
