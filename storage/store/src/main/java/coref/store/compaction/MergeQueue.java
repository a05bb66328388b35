package coref.store.compaction;

import coref.store.snapshot.Segment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Puts merges in the order in which they free most disk.
 *
 * <p>A file is deleted only when the last of its slices has been merged. So each file's bytes are
 * shared among the keys for which it still counts, and a file that is half gone weighs double. That
 * finishes a file before the next is begun.
 */
final class MergeQueue {
  private final List<Segment> stack;

  /** For each blob, the number of keys for which it counts. */
  private final Map<Long, Double> widths = new HashMap<>();

  MergeQueue(List<Segment> stack) {
    this.stack = stack;
    stack.forEach(
        segment ->
            widths.merge(
                segment.blob(), segment.lastKey() - segment.firstKey() + 1.0, Double::sum));
  }

  List<MergePlan> byReclaimedSpace(List<MergePlan> merges) {
    return order(merges, Comparator.comparingDouble(this::reclaimRatio));
  }

  List<MergePlan> deepestFirst(List<MergePlan> merges) {
    return order(
        merges,
        Comparator.comparingInt((MergePlan merge) -> merge.inputs().size())
            .thenComparingDouble(this::reclaimRatio));
  }

  /** One at a time, since each choice changes the rewards of its neighbours. */
  private List<MergePlan> order(List<MergePlan> merges, Comparator<MergePlan> priority) {
    List<MergePlan> left = new ArrayList<>(merges);
    List<MergePlan> ordered = new ArrayList<>();
    while (!left.isEmpty()) {
      MergePlan next = Collections.max(left, priority);
      left.remove(next);
      ordered.add(next);
      next.inputs().forEach(i -> widths.merge(stack.get(i).blob(), -widthOf(next), Double::sum));
    }
    return ordered;
  }

  /** The disk space that it frees, over about the least that it can write. */
  private double reclaimRatio(MergePlan merge) {
    double held = 0;
    for (int input : merge.inputs()) {
      Segment segment = stack.get(input);
      held += segment.bytes() * widthOf(merge) / widths.get(segment.blob());
    }
    return held / merge.largestInput();
  }

  private static double widthOf(MergePlan merge) {
    return merge.slice().last() - merge.slice().first() + 1.0;
  }
}
