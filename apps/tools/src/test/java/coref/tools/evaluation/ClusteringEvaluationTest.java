package coref.tools.evaluation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ClusteringEvaluationTest {
  @Test
  void matchesTheExampleOfBaggaAndBaldwin() {
    ClusteringEvaluation evaluation = new ClusteringEvaluation();
    long[] truth = {1, 1, 1, 1, 1, 2, 2, 3, 3, 3, 3, 3};
    for (long entity : truth) {
      evaluation.add(entity, Math.min(entity, 2));
    }
    QualityScores scores = evaluation.scores();
    assertThat(scores.bCubed().precision()).isCloseTo(16.0 / 21, within(1e-12));
    assertThat(scores.bCubed().recall()).isEqualTo(1);
    assertThat(scores.pairwise().precision()).isCloseTo(21.0 / 31, within(1e-12));
    assertThat(scores.trueEntities()).isEqualTo(3);
    assertThat(scores.predictedEntities()).isEqualTo(2);
  }

  @Test
  void eachSliceEqualsTheDefinitionComputedPairByPair() {
    long seed = Long.getLong("seed", new Random().nextLong());
    System.out.println("EvaluationTest: -Dseed=" + seed);
    Random random = new Random(seed);
    int size = 2000;
    long[] truth = random.longs(size, -150, 150).toArray();
    long[] predicted = new long[size];
    int[] slices = random.ints(size, 0, 1 << EvaluationSlice.values().length).toArray();
    ClusteringEvaluation evaluation = new ClusteringEvaluation();
    for (int i = 0; i < size; i++) {
      predicted[i] = random.nextInt(4) == 0 ? random.nextInt(400) - 200 : truth[i] / 2;
      evaluation.add(truth[i], predicted[i], slices[i]);
    }
    Map<EvaluationSlice, QualityScores> scores = evaluation.bySlice();
    for (EvaluationSlice slice : EvaluationSlice.values()) {
      QualityScores actual = scores.get(slice);
      assertThat(new double[] {actual.pairwise().precision(), actual.bCubed().precision()})
          .containsExactly(byDefinition(predicted, truth, slices, slice), within(1e-9));
      assertThat(new double[] {actual.pairwise().recall(), actual.bCubed().recall()})
          .containsExactly(byDefinition(truth, predicted, slices, slice), within(1e-9));
    }
  }

  private static double[] byDefinition(
      long[] own, long[] other, int[] slices, EvaluationSlice slice) {
    double mentions = 0;
    double shares = 0;
    double pairs = 0;
    double rightPairs = 0;
    for (int i = 0; i < own.length; i++) {
      if ((slices[i] & slice.bit()) != 0) {
        double together = 0;
        double inBoth = 0;
        for (int j = 0; j < own.length; j++) {
          together += own[i] == own[j] ? 1 : 0;
          inBoth += own[i] == own[j] && other[i] == other[j] ? 1 : 0;
        }
        mentions++;
        shares += inBoth / together;
        pairs += together - 1;
        rightPairs += inBoth - 1;
      }
    }
    return new double[] {rightPairs / pairs, shares / mentions};
  }
}
