package coref.model.factors;

import coref.model.comparison.IdfKeys;
import java.util.List;

/**
 * The constants of the {@link TopicFactor}. A model names the edition that it was fitted with, so
 * stored summaries and keys stay valid until the next refit.
 *
 * @param keys how many blocking keys a text gives
 * @param maxLogNamesakes in nats: more namesakes than this raise a text's chance level, and no
 *     longer the exponent of {@link TfIdfSum}
 */
public record TopicSettings(int keys, double maxLogNamesakes) {
  private static final List<TopicSettings> EDITIONS =
      List.of(new TopicSettings(4, 10), new TopicSettings(12, 3));

  /** That of new models. Editions count from 1. */
  public static final int NEWEST_EDITION = EDITIONS.size();

  /** A source without long texts has the first, for entities that hold other sources' texts. */
  public static TopicSettings of(Weights weights) {
    long edition = Math.round(weights.idfTable().get(IdfKeys.LONG_TEXTS, 0));
    return EDITIONS.get((int) Math.max(1, edition) - 1);
  }
}
