package coref.inference.confidence;

import coref.model.mentions.Mention;
import java.util.List;

/**
 * A question as an analyst sees it. It does not say what the model thinks, which would sway the
 * answer.
 *
 * @param id that of its {@link coref.model.tuning.Question}
 * @param first a few mentions of one side
 * @param second a few of the other
 */
public record PosedQuestion(String id, List<Mention> first, List<Mention> second) {
  /** How many mentions of a side are shown at most. */
  public static final int SHOWN = 3;
}
