package coref.tools.evaluation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.tools.corpus.CorpusPart;
import coref.tools.corpus.SyntheticCorpus;
import coref.tools.corpus.spec.CorpusProfile;
import coref.tools.corpus.spec.CorpusSpec;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DayEvaluationTest {
  private final SyntheticCorpus corpus =
      new SyntheticCorpus(CorpusSpec.of(CorpusProfile.SKEWED, 3, 20_000));
  private final DayEvaluation evaluation = new DayEvaluation(corpus, 1, 1);

  @Test
  void freezingOldEntitiesHidesInTheAverageAndShowsInTheRevisedSlice() {
    for (int day = 0; day <= 1; day++) {
      corpus.forEach(
          day,
          CorpusPart.WHOLE,
          labeled -> {
            boolean apart =
                SyntheticCorpus.isRevised(labeled.entity())
                    && !labeled.mention().attrs().containsKey("phone");
            evaluation.add(labeled.mention().id(), labeled.entity() + (apart ? "b" : "a"));
          });
    }
    Map<EvaluationSlice, QualityScores> scores = evaluation.scores();
    assertThat(scores).containsOnlyKeys(EvaluationSlice.values());
    assertThat(scores.get(EvaluationSlice.OVERALL).mentions()).isEqualTo(20_600);
    assertThat(scores.get(EvaluationSlice.OVERALL).bCubed().f1()).isGreaterThan(0.99);
    assertThat(scores.get(EvaluationSlice.DAY).mentions()).isEqualTo(600);
    assertThat(scores.get(EvaluationSlice.TOUCHED).mentions()).isBetween(2000L, 10_000L);
    assertThat(scores.get(EvaluationSlice.REVISED).mentions()).isEqualTo(7 * 6);
    assertThat(scores.get(EvaluationSlice.REVISED).bCubed().f1()).isLessThan(0.8);
    assertThat(scores.get(EvaluationSlice.GIANT).trueEntities()).isEqualTo(1);
  }

  @Test
  void repeatedLaterAndMissingMentionsAreRefused() {
    String first = corpus.mention(0, 0).mention().id();
    evaluation.add(first, "a");
    assertThatThrownBy(() -> evaluation.add(first, "a")).hasMessageContaining("is repeated");
    assertThatThrownBy(() -> evaluation.add(corpus.mention(2, 0).mention().id(), "a"))
        .hasMessageContaining("is of day 2");
    assertThatThrownBy(evaluation::scores).hasMessageContaining("20599 of the 20600");
  }
}
