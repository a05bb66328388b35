package coref.model.tuning;

import java.util.List;

/**
 * What a user asks of a {@link Tuning}. What is null stays as it is.
 *
 * @param strictness in nats
 * @param answers all that are to count. With none, what was learned is forgotten
 */
public record TuningChange(Double strictness, List<Answer> answers) {
  public Tuning applyTo(Tuning old) {
    Tuning tuning = strictness == null ? old : old.withStrictness(strictness);
    return answers == null ? tuning : tuning.learnedFrom(answers);
  }
}
