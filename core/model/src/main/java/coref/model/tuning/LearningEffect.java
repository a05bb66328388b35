package coref.model.tuning;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * How well the model predicts some answers without learning from them, and with. Each answer is
 * predicted by a fit that has not seen it.
 */
public record LearningEffect(int answers, Errors before, Errors after) {
  private static final int FOLDS = 5;
  private static final int BINS = 5;

  /**
   * The errors of one way to predict.
   *
   * @param wrong how many answers it takes for less likely than their opposite
   * @param calibrationError the mean gap between the stated and the true rate of "same"
   */
  public record Errors(int wrong, double calibrationError) {}

  public static LearningEffect of(List<Answer> given) {
    List<Answer> answers = Tuning.usable(given);
    List<Tuning> withoutFold =
        IntStream.range(0, FOLDS)
            .mapToObj(fold -> IntStream.range(0, answers.size()).filter(i -> i % FOLDS != fold))
            .map(others -> Tuning.NONE.learnedFrom(others.mapToObj(answers::get).toList()))
            .toList();
    return new LearningEffect(
        answers.size(),
        errors(answers, i -> Tuning.NONE),
        errors(answers, i -> withoutFold.get(i % FOLDS)));
  }

  private static Errors errors(List<Answer> answers, IntFunction<Tuning> predictor) {
    int wrong = 0;
    double[] gaps = new double[BINS];
    for (int i = 0; i < answers.size(); i++) {
      Answer answer = answers.get(i);
      double same = predictor.apply(i).of(answer.question().type()).probability(answer.question());
      wrong += (same > 0.5) == answer.same() ? 0 : 1;
      gaps[Math.min(BINS - 1, (int) (BINS * same))] += same - (answer.same() ? 1 : 0);
    }
    double gap = Arrays.stream(gaps).map(Math::abs).sum() / Math.max(1, answers.size());
    return new Errors(wrong, Math.round(1000 * gap) / 1000.0);
  }

  /** For a user to read. */
  public String describe() {
    return ("Of %d answers, the model gets %d wrong without learning from them, and %d with."
            + " Its confidence is off by %s without, and by %s with.")
        .formatted(
            answers, before.wrong, after.wrong, before.calibrationError, after.calibrationError);
  }
}
