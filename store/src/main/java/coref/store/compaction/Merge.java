package coref.store.compaction;

import coref.store.segment.Layer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A plan to replace the newest few layers of a slice by one.
 *
 * @param inputs their places in the stack, oldest first
 * @param bottom whether the slice has no older layer
 */
record Merge(Slice slice, List<Integer> inputs, boolean bottom, long bytes) {
  /** How many of the newest to merge, given their sizes, oldest first. 1 means none. */
  static int tier(long[] sizes, double ratio) {
    int count = Math.min(1, sizes.length);
    long newer = 0;
    for (int i = sizes.length - 1; i >= 0; i--) {
      if (newer > 0 && newer >= ratio * sizes[i]) {
        count = sizes.length - i;
      }
      newer += sizes[i];
    }
    return count;
  }

  /**
   * The merges that are due, the most urgent first. Neighbouring slices with the same inputs are
   * joined, up to the size of a file.
   *
   * @param full whether to merge all layers of each slice, starting where that is longest ago
   */
  static List<Merge> due(
      List<Layer> layers, List<Slice> slices, boolean full, Compactor.Limits limits) {
    List<Merge> merges = new ArrayList<>();
    for (Slice slice : slices) {
      List<Integer> column =
          IntStream.range(0, layers.size())
              .filter(i -> slice.isCoveredBy(layers.get(i)))
              .boxed()
              .toList();
      long[] sizes =
          column.stream().mapToLong(i -> Math.max(1, slice.bytesOf(layers.get(i)))).toArray();
      int from = full ? 0 : column.size() - tier(sizes, limits.ratio());
      if (column.size() - from >= (full ? 1 : 2)) {
        long bytes = IntStream.range(from, sizes.length).mapToLong(i -> sizes[i]).sum();
        Merge merge = new Merge(slice, column.subList(from, column.size()), from == 0, bytes);
        int end = merges.size() - 1;
        if (end >= 0 && merges.get(end).canJoin(merge, limits.fileBytes())) {
          merges.set(end, merges.get(end).join(merge));
        } else {
          merges.add(merge);
        }
      }
    }
    merges.sort(
        Comparator.comparingInt(merge -> full ? merge.inputs.get(0) : -merge.inputs.size()));
    return merges;
  }

  private boolean canJoin(Merge next, long fileBytes) {
    return slice.last() + 1 == next.slice.first()
        && inputs.equals(next.inputs)
        && bytes + next.bytes <= fileBytes;
  }

  private Merge join(Merge next) {
    return new Merge(
        new Slice(slice.first(), next.slice.last()),
        inputs,
        bottom && next.bottom,
        bytes + next.bytes);
  }
}
