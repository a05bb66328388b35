package coref.model.fitting;

import coref.model.comparison.IdfKeys;
import coref.model.factors.TokenWeighting;
import coref.model.factors.ValueWeighting;
import coref.model.factors.Weights;
import coref.model.features.Features;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Lists the rarity of whole names that the sample has often. Their words alone mislead both ways: a
 * thousand people may share two rare words, and one company may own two common ones.
 */
final class NameFrequencyEstimator {
  private static final int LISTED = 3;

  /** With this many mentions, what was found weighs as much as what the words suggest. */
  private static final double DOUBT = 8;

  /** The share of the first guess at a name's people that stays unless codes refute it. */
  private static final double FLOOR = 0.4;

  /** So that no one common name decides how names go together. */
  private static final int PER_FAMILY = 10;

  private static final class NameCounts {
    final double byWords;
    double mentions;

    /** Over the mentions: the log of how many in the corpus have this name and their entity. */
    double logSizes;

    /** The mentions that have a birth date or an identifier. */
    double coded;

    /** As {@link NameAmbiguityEstimator} has it. */
    final double doubt;

    NameCounts(double byWords, double doubt) {
      this.doubt = doubt;
      this.byWords = byWords;
    }
  }

  private NameFrequencyEstimator() {}

  static void list(
      NameAmbiguityEstimator nameWords,
      List<List<SampledMention>> entities,
      PopulationEstimate population,
      Weights weights) {
    if (weights.person()) {
      weights.rarities().put(IdfKeys.ORIGIN, foretelling(entities, weights));
    }
    Map<Long, NameCounts> tallies = new HashMap<>();
    for (List<SampledMention> entity : entities) {
      Map<NameCounts, Integer> own = new HashMap<>();
      for (SampledMention observation : entity) {
        if (observation.uniform() && isTelling(observation.features(), weights)) {
          count(observation.features(), own, tallies, weights, nameWords);
        }
      }
      own.forEach(
          (tally, count) -> {
            tally.mentions += count;
            tally.logSizes +=
                count == 1 ? 0 : count * StrictMath.log(1 + (count - 1) / population.drawn());
          });
    }
    tallies.forEach(
        (name, tally) -> {
          if (tally.mentions >= LISTED) {
            weights.rarities().put(name, rarity(tally, population, weights));
          }
        });
  }

  /**
   * The log of how much more often two people of one family name have one given name than any two
   * people do. Only those born in different years count, as they surely are two.
   */
  private static double foretelling(List<List<SampledMention>> entities, Weights weights) {
    Map<String, List<Features>> families = new HashMap<>();
    double found = LISTED;
    double expected = LISTED;
    for (List<SampledMention> entity : entities) {
      Features one = entity.get(0).features();
      String given = one.name().words().get(0);
      if (one.birthDate() == null || one.name().words().size() == 1 || given.length() == 1) {
        continue;
      }
      List<Features> family =
          families.computeIfAbsent(one.name().clan(true), clan -> new ArrayList<>());
      if (family.size() < PER_FAMILY) {
        for (Features other : family) {
          if (!one.birthDate().regionMatches(0, other.birthDate(), 0, 4)) {
            found += given.equals(other.name().words().get(0)) ? 1 : 0;
            expected += StrictMath.exp(-ValueWeighting.word(given, weights));
          }
        }
        family.add(one);
      }
    }
    return StrictMath.log(found / expected);
  }

  /** A bare mention stands alone for lack of evidence, and is no sign of a namesake. */
  private static boolean isTelling(Features features, Weights weights) {
    return features.hasCode()
        || features.words() > TokenWeighting.MAX_TOKENS
        || TokenWeighting.weight(features.fields(), weights) > weights.unique() / 2;
  }

  /** Counts a mention for its name, and for the same with a first initial. */
  private static void count(
      Features features,
      Map<NameCounts, Integer> own,
      Map<Long, NameCounts> tallies,
      Weights weights,
      NameAmbiguityEstimator nameWords) {
    List<String> words = features.name().words();
    List<List<String>> forms =
        weights.person() && words.size() > 1 && words.get(0).length() > 1
            ? List.of(words, List.of(words.get(0).substring(0, 1), words.get(words.size() - 1)))
            : List.of(words);
    for (List<String> form : forms) {
      NameCounts tally =
          tallies.computeIfAbsent(
              IdfKeys.wholeName(form, weights.person()),
              name -> new NameCounts(ValueWeighting.byWords(form, weights), nameWords.doubt(form)));
      tally.coded += features.hasCode() ? 1 : 0;
      own.merge(tally, 1, Integer::sum);
    }
  }

  /**
   * A name's entities are its mentions over their typical size. The geometric mean lets neither a
   * giant hide its namesakes, nor its stray mentions pass for as many people.
   */
  private static double rarity(NameCounts tally, PopulationEstimate population, Weights weights) {
    double drawn = population.drawn();
    // A thin sample hides the sizes, and the corpus's mean stands in.
    double size =
        Math.max(
            StrictMath.exp(tally.logSizes / tally.mentions), (1 - drawn) * population.meanSize());
    // Without codes to tell people apart, a search that merged them all would prove itself right.
    double unvouched = weights.person() ? WeightEstimator.lack(tally.coded / tally.mentions) : 0;
    double found =
        Math.max(
            unvouched * tally.doubt * FLOOR * (Math.sqrt(tally.mentions) - 1),
            tally.mentions / drawn / size - 1);
    double expected = population.entities() * StrictMath.exp(-tally.byWords);
    double namesakes = (tally.mentions * found + DOUBT * expected) / (tally.mentions + DOUBT);
    double unique = weights.unique();
    return Math.min(
        unique - StrictMath.log(namesakes),
        Math.max(tally.byWords, unique + ValueWeighting.SUREST));
  }
}
