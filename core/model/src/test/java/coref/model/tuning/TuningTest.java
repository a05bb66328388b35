package coref.model.tuning;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.common.BadInputException;
import coref.model.comparison.FixedPoint;
import coref.model.mentions.Mention;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class TuningTest {
  private final Random random = new Random(1);

  private Question question() {
    List<Long> evidence = random.longs(Evidence.ALL.size(), -3000, 3000).boxed().toList();
    return new Question(Mention.Type.PERSON, random.nextInt(), 0, evidence);
  }

  @Test
  void answersTeachTheOffsetAndTheWeightsOfTheirOwnTypeOnly() {
    Calibration truth = Calibration.of(3, 2, kind -> kind == Evidence.NAME ? 2 : 1);
    List<Answer> answers =
        Stream.generate(this::question)
            .limit(1000)
            .map(asked -> new Answer(asked, random.nextDouble() < truth.probability(asked)))
            .toList();
    Tuning strict = Tuning.NONE.withStrictness(1);
    Tuning learned = strict.learnedFrom(answers);
    assertThat(learned.persons().offset()).isBetween(2L * FixedPoint.NAT, 4L * FixedPoint.NAT);
    assertThat(learned.persons().weight(Evidence.NAME)).isGreaterThan(1.4);
    assertThat(learned.companies()).isEqualTo(Calibration.WITHOUT_ANSWERS);
    assertThat(learned.learnedFrom(List.of())).isEqualTo(strict);
    LearningEffect effect = LearningEffect.of(answers);
    assertThat(effect.after().wrong()).isLessThan(effect.before().wrong());
    assertThat(effect.after().calibrationError())
        .isLessThan(effect.before().calibrationError() / 2);
  }

  @Test
  void aQuestionIsReadFromItsIdUnlessThatWasChanged() {
    Question question = question();
    String id = question.id();
    assertThat(Question.withId(id)).isEqualTo(question);
    for (String changed : List.of("", "q", id + "00", id.substring(2), id.replaceFirst("0", "1"))) {
      assertThatThrownBy(() -> Question.withId(changed)).isInstanceOf(BadInputException.class);
    }
  }

  @Test
  void strictnessHasARangeAndChangesNoProbability() {
    for (double nats : new double[] {-4.5, 8.5, Double.NaN}) {
      assertThatThrownBy(() -> Tuning.NONE.withStrictness(nats)).hasMessageContaining("-4 to 8");
    }
    assertThat(
            Tuning.NONE
                .withStrictness(4)
                .odds(Mention.Type.PERSON)
                .probability(-4 * FixedPoint.NAT))
        .isEqualTo(0.5);
  }
}
