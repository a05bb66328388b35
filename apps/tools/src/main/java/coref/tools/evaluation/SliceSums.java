package coref.tools.evaluation;

import coref.tools.evaluation.QualityScores.PrecisionRecall;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * What the precision of one slice is computed from, or its recall: the two mirror each other. The
 * sums of different entities add up.
 */
public record SliceSums(
    long mentions, long entities, long pairs, long rightPairs, double rightShares) {

  /** The sums of each {@link EvaluationSlice}, in their order. */
  public record PrecisionAndRecallSums(List<SliceSums> precision, List<SliceSums> recall) {
    PrecisionAndRecallSums plus(PrecisionAndRecallSums other) {
      return new PrecisionAndRecallSums(
          plus(precision, other.precision), plus(recall, other.recall));
    }

    private static List<SliceSums> plus(List<SliceSums> some, List<SliceSums> others) {
      return IntStream.range(0, some.size())
          .mapToObj(i -> some.get(i).plus(others.get(i)))
          .toList();
    }

    /** The overall scores, and those of each other slice that has mentions. */
    Map<EvaluationSlice, QualityScores> scores() {
      Map<EvaluationSlice, QualityScores> scores = new EnumMap<>(EvaluationSlice.class);
      for (EvaluationSlice slice : EvaluationSlice.values()) {
        SliceSums p = precision.get(slice.ordinal());
        SliceSums r = recall.get(slice.ordinal());
        if (r.mentions > 0 || slice == EvaluationSlice.OVERALL) {
          PrecisionRecall pairwise = new PrecisionRecall(p.pairwise(), r.pairwise());
          PrecisionRecall bCubed = new PrecisionRecall(p.bCubed(), r.bCubed());
          scores.put(
              slice, new QualityScores(r.mentions, r.entities, p.entities, pairwise, bCubed));
        }
      }
      return scores;
    }
  }

  private SliceSums plus(SliceSums other) {
    return new SliceSums(
        mentions + other.mentions,
        entities + other.entities,
        pairs + other.pairs,
        rightPairs + other.rightPairs,
        rightShares + other.rightShares);
  }

  private double pairwise() {
    return (double) rightPairs / (double) pairs;
  }

  private double bCubed() {
    return rightShares / (double) mentions;
  }
}
