package coref.tools.evaluation;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * Collects each mention's true and predicted entity, and scores them. It takes 16 bytes a mention:
 * two sorts stand in for hash tables, and a mention's slices ride in the low bits of its predicted
 * entity.
 */
public final class ClusteringEvaluation {
  private static final EvaluationSlice[] SLICES = EvaluationSlice.values();

  private long[] truth;
  private long[] predicted;
  private int size;

  public ClusteringEvaluation() {
    this(new long[0], new long[0]);
  }

  /** Takes over two arrays of equal length. */
  ClusteringEvaluation(long[] truth, long[] predicted) {
    this.truth = truth;
    this.predicted = predicted;
    size = truth.length;
    Arrays.setAll(predicted, i -> predicted[i] << SLICES.length | EvaluationSlice.OVERALL.bit());
  }

  /** Adds one mention. Entities are numbers or hashes; only 58 bits of a predicted one count. */
  public void add(long trueEntity, long predictedEntity) {
    add(trueEntity, predictedEntity, EvaluationSlice.OVERALL.bit());
  }

  void add(long trueEntity, long predictedEntity, int sliceBits) {
    truth = LongArrays.grow(truth, size + 1);
    predicted = LongArrays.grow(predicted, size + 1);
    truth[size] = trueEntity;
    predicted[size++] = predictedEntity << SLICES.length | sliceBits;
  }

  public QualityScores scores() {
    return bySlice().get(EvaluationSlice.OVERALL);
  }

  /** The predicted entity with the most misplaced mentions. */
  public FalseMerge worstMerge() {
    return worstBy(FalseMerge.LEAST_FIRST);
  }

  /** The predicted entity with the most true entities. */
  public FalseMerge largestCrowd() {
    return worstBy(FalseMerge.FEWEST_ENTITIES_FIRST);
  }

  /** The bits of a predicted entity that count. */
  static long keyOf(long predictedEntity) {
    return predictedEntity << SLICES.length >> SLICES.length;
  }

  private FalseMerge worstBy(Comparator<FalseMerge> order) {
    LongArrays.radixSort(predicted, truth, 0, size);
    FalseMerge worst = FalseMerge.NONE;
    for (int from = 0, to; from < size; from = to) {
      to = endOfRun(predicted, SLICES.length, from, size);
      LongArrays.radixSort(truth, predicted, from, to);
      int overlaps = 0;
      int largest = 0;
      for (int overlap = from, end; overlap < to; overlap = end, overlaps++) {
        end = endOfRun(truth, 0, overlap, to);
        largest = Math.max(largest, end - overlap);
      }
      FalseMerge merge =
          new FalseMerge(
              to - from, overlaps, to - from - largest, predicted[from] >> SLICES.length);
      if (overlaps > 1 && order.compare(merge, worst) > 0) {
        worst = merge;
      }
    }
    return worst;
  }

  /** The overall scores, and those of each other slice that has mentions. */
  Map<EvaluationSlice, QualityScores> bySlice() {
    return new SliceSums.PrecisionAndRecallSums(precision(), recall()).scores();
  }

  /** Right if every predicted entity that has a mention here has all of them here. */
  List<SliceSums> precision() {
    return sums(predicted, SLICES.length, truth, 0);
  }

  /** Right if every true entity that has a mention here has all of them here. */
  List<SliceSums> recall() {
    return sums(truth, 0, predicted, SLICES.length);
  }

  /**
   * How well {@code other} keeps each entity of {@code own} together, for each slice. An overlap is
   * the mentions that an entity of the one and an entity of the other have in common.
   */
  private List<SliceSums> sums(long[] own, int ownShift, long[] other, int otherShift) {
    LongArrays.radixSort(own, other, 0, size);
    SliceCounter[] counters = new SliceCounter[SLICES.length];
    Arrays.setAll(counters, slice -> new SliceCounter());
    for (int from = 0, to; from < size; from = to) {
      to = endOfRun(own, ownShift, from, size);
      if (own[from] != own[to - 1]) {
        LongArrays.radixSort(other, own, from, to); // The slices had cut the entity into runs.
      }
      for (int overlap = from, end; overlap < to; overlap = end) {
        end = endOfRun(other, otherShift, overlap, to);
        for (int i = overlap; i < end; i++) {
          for (EvaluationSlice slice : SLICES) {
            if ((predicted[i] & slice.bit()) != 0) {
              counters[slice.ordinal()].add(end - overlap, from, to);
            }
          }
        }
      }
    }
    return Arrays.stream(counters).map(SliceCounter::sums).toList();
  }

  private static int endOfRun(long[] entities, int shift, int from, int limit) {
    int end = from + 1;
    while (end < limit && entities[end] >> shift == entities[from] >> shift) {
      end++;
    }
    return end;
  }

  private static final class SliceCounter {
    long mentions;
    long entities;
    long pairs;
    long rightPairs;
    double rightShares;
    int lastEntity = -1;

    /** Counts a mention of the entity that spans [from, to). */
    void add(int overlap, int from, int to) {
      mentions++;
      entities += from == lastEntity ? 0 : 1;
      lastEntity = from;
      pairs += to - from - 1;
      rightPairs += overlap - 1;
      rightShares += (double) overlap / (to - from);
    }

    SliceSums sums() {
      return new SliceSums(mentions, entities, pairs, rightPairs, rightShares);
    }
  }
}
