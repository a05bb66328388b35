package coref.corpus.evaluation;

import coref.corpus.evaluation.Scores.Measure;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * Collects each mention's true and predicted entity, and scores them. It takes 16 bytes a mention:
 * two sorts stand in for hash tables.
 */
public final class Evaluation {
  private long[] truth;
  private long[] predicted;
  private int size;

  public Evaluation() {
    this(new long[0], new long[0]);
  }

  /** Takes over two arrays of equal length, with every mention in the slice. */
  Evaluation(long[] truth, long[] predicted) {
    this.truth = truth;
    this.predicted = predicted;
    size = truth.length;
    Arrays.setAll(predicted, i -> predicted[i] << 1 | 1);
  }

  /**
   * Adds one mention.
   *
   * @param predictedEntity a number or a hash; its highest bit is ignored
   * @param inSlice whether the mention is judged, or only counts towards the others' entities
   */
  public void add(long trueEntity, long predictedEntity, boolean inSlice) {
    truth = LongArrays.grow(truth, size + 1);
    predicted = LongArrays.grow(predicted, size + 1);
    truth[size] = trueEntity;
    predicted[size++] = predictedEntity << 1 | (inSlice ? 1 : 0);
  }

  public Scores scores() {
    Side recall = side(truth, 0, predicted, 1);
    Side precision = side(predicted, 1, truth, 0);
    return new Scores(
        recall.mentions,
        recall.entities,
        precision.entities,
        new Measure(precision.pairwise(), recall.pairwise()),
        new Measure(precision.bCubed(), recall.bCubed()));
  }

  /** How well each entity of {@code own} is kept together by {@code other}. */
  private Side side(long[] own, int ownFlagBits, long[] other, int otherFlagBits) {
    LongArrays.radixSort(own, other, 0, size);
    Side side = new Side();
    for (int from = 0, to; from < size; from = to) {
      to = endOfRun(own, ownFlagBits, from, size);
      if (own[from] != own[to - 1]) {
        LongArrays.radixSort(other, own, from, to); // The flag had split the entity in two runs.
      }
      long judgedBefore = side.mentions;
      for (int cell = from, end; cell < to; cell = end) {
        end = endOfRun(other, otherFlagBits, cell, to);
        side.add(judged(cell, end), end - cell, to - from);
      }
      side.entities += side.mentions > judgedBefore ? 1 : 0;
    }
    return side;
  }

  private static int endOfRun(long[] entities, int flagBits, int from, int limit) {
    int end = from + 1;
    while (end < limit && entities[end] >> flagBits == entities[from] >> flagBits) {
      end++;
    }
    return end;
  }

  private int judged(int from, int to) {
    int count = 0;
    for (int i = from; i < to; i++) {
      count += (int) (predicted[i] & 1);
    }
    return count;
  }

  /** The sums for precision, or those for recall: the two mirror each other. */
  private static final class Side {
    long mentions;
    long entities;
    long pairs;
    long rightPairs;
    double rightShares;

    void add(long judged, long cellSize, long entitySize) {
      mentions += judged;
      pairs += judged * (entitySize - 1);
      rightPairs += judged * (cellSize - 1);
      rightShares += (double) judged * cellSize / entitySize;
    }

    double pairwise() {
      return pairs == 0 ? 1 : (double) rightPairs / pairs;
    }

    double bCubed() {
      return mentions == 0 ? 1 : rightShares / mentions;
    }
  }
}
