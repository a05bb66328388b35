package coref.model.fitting;

import coref.model.comparison.IdfKeys;
import coref.model.features.AttributeKeys;
import coref.model.features.Features;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Tells a name that is frequent because many people have it from one that is frequent because one
 * person is often named. It looks at the other names, so no partition can bias it: the words of a
 * common name are in many of those too.
 *
 * <p>That is trusted only where there is little other evidence. If mentions have addresses or
 * employers, those hold a frequently named person together, and it is safer to expect namesakes.
 * And in a corpus that was collected by name, where few names occur just once, the other names show
 * nothing.
 */
final class NameAmbiguityEstimator {
  private static final Set<String> WELL_KNOWN = Set.copyOf(AttributeKeys.wellKnown().values());

  /** By word: the distinct names that begin or end with it. */
  private final Map<String, Integer> names = new HashMap<>();

  private final double distinct;
  private final double entities;

  /** The {@link #ambiguity} of a name whose words are its own. */
  private final double minAmbiguity;

  NameAmbiguityEstimator(List<SampledMention> sample, long corpusSize) {
    List<Features> drawn =
        sample.stream().filter(SampledMention::uniform).map(SampledMention::features).toList();
    Map<Long, Integer> mentions = new HashMap<>();
    for (Features features : drawn) {
      List<String> words = features.name().words();
      if (mentions.merge(IdfKeys.wholeName(words, true), 1, Integer::sum) == 1) {
        names.merge(words.get(0), 1, Integer::sum);
        names.merge(words.get(words.size() - 1), 1, Integer::sum);
      }
    }
    distinct = mentions.size() + 1;
    entities = corpusSize * distinct / (drawn.size() + 1);
    double recurring = 1 - mentions.values().stream().filter(n -> n == 1).count() / distinct;
    double described =
        drawn.stream().filter(NameAmbiguityEstimator::isDescribed).count()
            / Math.max(1.0, drawn.size());
    minAmbiguity = Math.max(described, StrictMath.pow(recurring, 4));
  }

  private static boolean isDescribed(Features features) {
    return features.hasDateOrIdentifier()
        || features.fields().stream().anyMatch(field -> WELL_KNOWN.contains(field.key()));
  }

  /** From 0, if a person's name is one person's however frequent it is, to 1. */
  double ambiguity(List<String> words) {
    if (words.size() == 1 || words.get(0).length() == 1) {
      return 1;
    }
    double namesakes = entities * share(words.get(0)) * share(words.get(words.size() - 1));
    return Math.min(1, minAmbiguity + namesakes);
  }

  /** Of the other names; a half stands for those that the sample lacks. */
  private double share(String word) {
    return (names.getOrDefault(word, 1) - 0.5) / distinct;
  }
}
