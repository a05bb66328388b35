package coref.model.fitting;

import coref.model.factors.Marks;
import coref.model.factors.TraitValues;
import coref.model.factors.Weights;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Lists the rarity of whole names that the sample has often. Their words alone mislead both ways: a
 * thousand people may share two rare words, and one company may own two common ones.
 */
final class Namesakes {
  private static final int LISTED = 3;

  /** With this many mentions, what was found weighs as much as what the words suggest. */
  private static final double DOUBT = 8;

  private static final double SUREST = 4;

  private static final class Tally {
    double byWords;
    double mentions;

    /** Ordered pairs of mentions that are of one entity. */
    double pairs;
  }

  private Namesakes() {}

  static void list(List<List<Observation>> entities, Population population, Weights weights) {
    Map<Long, Tally> tallies = new HashMap<>();
    for (List<Observation> entity : entities) {
      Map<Long, Integer> own = new HashMap<>();
      for (Observation observation : entity) {
        List<String> words = observation.features().name().words();
        if (observation.uniform()) {
          count(words, own, tallies, weights);
          if (weights.person() && words.size() > 1 && words.get(0).length() > 1) {
            count(
                List.of(words.get(0).substring(0, 1), words.get(words.size() - 1)),
                own,
                tallies,
                weights);
          }
        }
      }
    }
    tallies.forEach(
        (name, tally) -> {
          if (tally.mentions >= LISTED) {
            weights.rarities().put(name, rarity(tally, population));
          }
        });
  }

  private static void count(
      List<String> words, Map<Long, Integer> own, Map<Long, Tally> tallies, Weights weights) {
    long name = Marks.wholeName(words, weights.person());
    Tally tally = tallies.computeIfAbsent(name, n -> new Tally());
    if (tally.mentions++ == 0) {
      tally.byWords = TraitValues.byWords(words, weights);
    }
    tally.pairs += 2 * (own.merge(name, 1, Integer::sum) - 1);
  }

  private static double rarity(Tally tally, Population population) {
    double drawn = population.drawn();
    // The size of a random mention's entity. A thin sample hides it, and the mean stands in.
    double size =
        Math.max(1 + tally.pairs / tally.mentions / drawn, (1 - drawn) * population.meanSize());
    double found = Math.max(0, tally.mentions / drawn / size - 1);
    double expected = population.entities() * StrictMath.exp(-tally.byWords);
    double namesakes = (tally.mentions * found + DOUBT * expected) / (tally.mentions + DOUBT);
    double unique = StrictMath.log(population.entities());
    return Math.min(unique - StrictMath.log(namesakes), Math.max(tally.byWords, unique + SUREST));
  }
}
