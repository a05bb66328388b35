package coref.store.compaction;

import coref.store.segment.Layer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A plan to replace the newest few layers of a slice by one.
 *
 * @param inputs their places in the stack, oldest first
 * @param bottom whether the slice has no older layer
 * @param bytes of all the inputs in the slice
 */
record MergePlan(
    KeySlice slice, List<Integer> inputs, boolean bottom, long bytes, long largestInput) {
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
   * The merges that are due. Neighbouring slices with the same inputs are joined, up to the size of
   * a file.
   *
   * @param joining newer layers that any merge will take in, and that count as one
   * @param full whether to merge all layers of each slice
   */
  static List<MergePlan> due(
      List<Layer> layers,
      List<Layer> joining,
      List<KeySlice> slices,
      boolean full,
      double ratio,
      long fileBytes) {
    List<MergePlan> merges = new ArrayList<>();
    for (KeySlice slice : slices) {
      List<Integer> column =
          IntStream.range(0, layers.size())
              .filter(i -> slice.isCoveredBy(layers.get(i)))
              .boxed()
              .toList();
      long[] sizes =
          LongStream.concat(
                  column.stream().mapToLong(i -> Math.max(1, slice.bytesOf(layers.get(i)))),
                  joining.isEmpty() ? LongStream.empty() : LongStream.of(slice.bytesOf(joining)))
              .toArray();
      int from = full ? 0 : sizes.length - tier(sizes, ratio);
      // A small layer under a few large ones is no reason to rewrite those.
      if (full ? !column.isEmpty() : sizes.length - from > ratio) {
        LongSummaryStatistics bytes = Arrays.stream(sizes, from, column.size()).summaryStatistics();
        MergePlan merge =
            new MergePlan(
                slice,
                column.subList(from, column.size()),
                from == 0,
                bytes.getSum(),
                bytes.getMax());
        int end = merges.size() - 1;
        if (end >= 0 && merges.get(end).canJoin(merge, fileBytes)) {
          merges.set(end, merges.get(end).join(merge));
        } else {
          merges.add(merge);
        }
      }
    }
    return merges;
  }

  <T> List<T> inputsAmong(List<T> stack) {
    return inputs.stream().map(stack::get).toList();
  }

  /** What lies under the inputs, as far as it may have rows of the slice. */
  <T> List<T> beneathAmong(List<T> stack) {
    return bottom ? List.of() : stack.subList(0, inputs.get(0));
  }

  private boolean canJoin(MergePlan next, long fileBytes) {
    return slice.last() + 1 == next.slice.first()
        && inputs.equals(next.inputs)
        && bytes + next.bytes <= fileBytes;
  }

  private MergePlan join(MergePlan next) {
    return new MergePlan(
        slice.upTo(next.slice),
        inputs,
        bottom && next.bottom,
        bytes + next.bytes,
        largestInput + next.largestInput);
  }
}
