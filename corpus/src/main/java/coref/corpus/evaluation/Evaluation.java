package coref.corpus.evaluation;

import coref.corpus.evaluation.Scores.Measure;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;

/**
 * Collects each mention's true and predicted entity, and scores them. It takes 16 bytes a mention:
 * two sorts stand in for hash tables, and a mention's slices ride in the low bits of its predicted
 * entity.
 */
public final class Evaluation {
  private static final Slice[] SLICES = Slice.values();

  private long[] truth;
  private long[] predicted;
  private int size;

  public Evaluation() {
    this(new long[0], new long[0]);
  }

  /** Takes over two arrays of equal length. */
  Evaluation(long[] truth, long[] predicted) {
    this.truth = truth;
    this.predicted = predicted;
    size = truth.length;
    Arrays.setAll(predicted, i -> predicted[i] << SLICES.length | Slice.OVERALL.bit());
  }

  /** Adds one mention. Entities are numbers or hashes; only 58 bits of a predicted one count. */
  public void add(long trueEntity, long predictedEntity) {
    add(trueEntity, predictedEntity, Slice.OVERALL.bit());
  }

  void add(long trueEntity, long predictedEntity, int sliceBits) {
    truth = LongArrays.grow(truth, size + 1);
    predicted = LongArrays.grow(predicted, size + 1);
    truth[size] = trueEntity;
    predicted[size++] = predictedEntity << SLICES.length | sliceBits;
  }

  public Scores scores() {
    return bySlice().get(Slice.OVERALL);
  }

  /** The overall scores, and those of each other slice that has mentions. */
  Map<Slice, Scores> bySlice() {
    Sums[] recall = sums(truth, 0, predicted, SLICES.length);
    Sums[] precision = sums(predicted, SLICES.length, truth, 0);
    Map<Slice, Scores> scores = new EnumMap<>(Slice.class);
    for (Slice slice : SLICES) {
      Sums r = recall[slice.ordinal()];
      Sums p = precision[slice.ordinal()];
      if (r.mentions > 0 || slice == Slice.OVERALL) {
        Measure pairwise = new Measure(p.pairwise(), r.pairwise());
        Measure bCubed = new Measure(p.bCubed(), r.bCubed());
        scores.put(slice, new Scores(r.mentions, r.entities, p.entities, pairwise, bCubed));
      }
    }
    return scores;
  }

  /**
   * How well {@code other} keeps each entity of {@code own} together, for each slice. An overlap is
   * the mentions that an entity of the one and an entity of the other have in common.
   */
  private Sums[] sums(long[] own, int ownShift, long[] other, int otherShift) {
    LongArrays.radixSort(own, other, 0, size);
    Sums[] sums = new Sums[SLICES.length];
    Arrays.setAll(sums, slice -> new Sums());
    for (int from = 0, to; from < size; from = to) {
      to = endOfRun(own, ownShift, from, size);
      if (own[from] != own[to - 1]) {
        LongArrays.radixSort(other, own, from, to); // The slices had cut the entity into runs.
      }
      for (int overlap = from, end; overlap < to; overlap = end) {
        end = endOfRun(other, otherShift, overlap, to);
        for (int i = overlap; i < end; i++) {
          for (Slice slice : SLICES) {
            if ((predicted[i] & slice.bit()) != 0) {
              sums[slice.ordinal()].add(end - overlap, from, to);
            }
          }
        }
      }
    }
    return sums;
  }

  private static int endOfRun(long[] entities, int shift, int from, int limit) {
    int end = from + 1;
    while (end < limit && entities[end] >> shift == entities[from] >> shift) {
      end++;
    }
    return end;
  }

  /** The sums for precision, or those for recall: the two mirror each other. */
  private static final class Sums {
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

    double pairwise() {
      return pairs == 0 ? 1 : (double) rightPairs / (double) pairs;
    }

    double bCubed() {
      return mentions == 0 ? 1 : rightShares / (double) mentions;
    }
  }
}
