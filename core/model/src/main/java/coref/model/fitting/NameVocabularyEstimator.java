package coref.model.fitting;

import coref.dataflow.codec.Hashes;
import coref.model.comparison.ComparisonLevel;
import coref.model.comparison.IdfKeys;
import coref.model.comparison.IdfTable;
import coref.model.comparison.NameVocabulary;
import coref.model.factors.ValueWeighting;
import coref.model.factors.Weights;
import coref.model.features.Features;
import coref.model.features.ParsedName;
import coref.model.features.TokenizedField;
import coref.model.sampling.NameVariantSample.Variant;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Learns the {@link NameVocabulary} of names. */
final class NameVocabularyEstimator {
  /** In nats: how unlikely by chance the count of two words must be, for them to be aliases. */
  private static final double MIN_SURPRISAL = 3;

  private NameVocabularyEstimator() {}

  static NameVocabulary estimate(
      List<List<SampledMention>> entities,
      List<List<Variant>> variants,
      HouseholdEstimate household,
      Weights weights) {
    IdfTable table = new IdfTable();
    listWords(entities, table);
    table.put(NameVocabulary.OTHER_WORDS, weights.uniqueIdf());
    table.put(IdfKeys.CROWDS, 1);
    if (areDescriptions(entities)) {
      weights.idfTable().put(IdfKeys.DESCRIPTIONS, 1);
    }
    if (weights.person() && household.hasRelatives()) {
      table.put(NameVocabulary.HAS_RELATIVES, 1);
    }
    if (weights.person()) {
      listAliases(substitutions(entities, household, weights), weights, table);
      listAliases(substitutions(variants), weights, table);
    }
    return new NameVocabulary(weights.person(), table);
  }

  /** Whether most of the long names without a legal form list their parts between commas. */
  private static boolean areDescriptions(List<List<SampledMention>> entities) {
    return entities.stream()
            .flatMap(List::stream)
            .map(observation -> observation.features().name())
            .filter(ParsedName::mayBeDescriptive)
            .mapToInt(name -> name.shape() == ParsedName.NameForm.DESCRIPTIVE ? 1 : -1)
            .sum()
        > 0;
  }

  /** Two words in alphabetical order, each seen beside one other word and one rare value. */
  private record Substitution(String one, String other, String beside) {}

  /**
   * Those between mentions that agree in one end of the name and in a rare value, each with its
   * {@link #vote}. It needs no partition, which would confirm itself.
   */
  private static Map<Substitution, Integer> substitutions(
      List<List<SampledMention>> entities, HouseholdEstimate household, Weights weights) {
    Map<Substitution, Integer> found = new HashMap<>();
    Map<List<String>, Integer> mentions = new HashMap<>();
    entities.stream()
        .flatMap(List::stream)
        .forEach(one -> mentions.merge(one.features().name().words(), 1, Integer::sum));
    Long2ObjectMap<Features> lastHolder = new Long2ObjectOpenHashMap<>();
    for (List<SampledMention> entity : entities) {
      for (SampledMention observation : entity) {
        Features one = observation.features();
        if (one.name().words().size() == 1) {
          continue;
        }
        long[] values = rareValues(one, weights);
        for (boolean family : new boolean[] {true, false}) {
          String kept = end(one, family);
          long beside = Hashes.of(Hashes.of(kept), family ? 1 : 0);
          String word = end(one, !family);
          List<String> lastMet = null;
          for (int i = 0; i < values.length && word.length() > 1 && kept.length() > 1; i++) {
            Features other = lastHolder.put(Hashes.of(beside, values[i]), one);
            int order = other == null ? 0 : word.compareTo(end(other, !family));
            // Relatives share several values, and one vote will do.
            if (order != 0 && !other.name().words().equals(lastMet)) {
              lastMet = other.name().words();
              String theirs = end(other, !family);
              boolean steady =
                  mentions.get(one.name().words()) > 1 && mentions.get(other.name().words()) > 1;
              found.merge(
                  new Substitution(order < 0 ? word : theirs, order < 0 ? theirs : word, kept),
                  vote(one, other, steady, household, weights),
                  Math::max);
            }
          }
        }
      }
    }
    return found;
  }

  /** Those between the names of one person, who counts once for two words. */
  private static Map<Substitution, Integer> substitutions(List<List<Variant>> variants) {
    Map<Substitution, Integer> found = new HashMap<>();
    for (int person = 0; person < variants.size(); person++) {
      String beside = Integer.toString(person);
      for (Variant one : variants.get(person)) {
        for (Variant other : variants.get(person)) {
          if (one.family().equals(other.family()) && one.given().compareTo(other.given()) < 0) {
            int vote = one.mayBeTwin() && other.mayBeTwin() ? 0 : 1;
            found.put(new Substitution(one.given(), other.given(), beside), vote);
          }
          if (one.given().equals(other.given()) && one.family().compareTo(other.family()) < 0) {
            found.put(new Substitution(one.family(), other.family(), beside), 1);
          }
        }
      }
    }
    return found;
  }

  private static String end(Features features, boolean last) {
    List<String> words = features.name().words();
    return words.get(last ? words.size() - 1 : 0);
  }

  private static long[] rareValues(Features features, Weights weights) {
    LongArrayList values = new LongArrayList();
    if (features.identifier() != null) {
      values.add(Hashes.of(features.identifier()));
    }
    if (features.birthDate() != null && features.birthDate().length() == 8) {
      values.add(Hashes.of(features.birthDate()));
    }
    for (TokenizedField field : features.fields()) {
      for (long token : field.tokens()) {
        if (TokenizedField.isWhole(token) && HouseholdEstimate.isRare(token, weights)) {
          values.add(token);
        }
      }
    }
    return values.toLongArray();
  }

  /**
   * 1 if two mentions are probably one person, -1 if they are two, and 0 if they may as well be
   * relatives. Where there are such, a home does not make one person of two unlike given names, and
   * nor does a birth date if both names are steady, as twins' are.
   */
  private static int vote(
      Features one, Features other, boolean steady, HouseholdEstimate household, Weights weights) {
    boolean dated = one.birthDate() != null && other.birthDate() != null;
    if (dated && !one.birthDate().regionMatches(0, other.birthDate(), 0, 4)) {
      return -1;
    }
    boolean identified = one.identifier() != null && one.identifier().equals(other.identifier());
    return identified
            || !household.hasRelatives()
            || (dated && !steady)
            || GivenNameConflicts.level(one, other, weights) != ComparisonLevel.CONFLICT
        ? 1
        : 0;
  }

  /** Relatives and chance pair any two words as often as each is seen. Aliases far exceed that. */
  private static void listAliases(
      Map<Substitution, Integer> substitutions, Weights weights, IdfTable table) {
    Map<String, Integer> seen = new HashMap<>();
    Map<List<String>, Integer> votes = new HashMap<>();
    substitutions.forEach(
        (words, vote) -> {
          seen.merge(words.one, 1, Integer::sum);
          seen.merge(words.other, 1, Integer::sum);
          votes.merge(List.of(words.one, words.other), vote, Integer::sum);
        });
    votes.forEach(
        (words, count) -> {
          String one = words.get(0);
          String other = words.get(1);
          double expected =
              Math.max(
                  seen.get(one) * (seen.get(other) / (2.0 * substitutions.size())),
                  seen.get(one) * StrictMath.exp(-ValueWeighting.word(other, weights))
                      + seen.get(other) * StrictMath.exp(-ValueWeighting.word(one, weights)));
          // Minus the log of the chance of so many more than the first, by Poisson's law.
          double surprise =
              count < 2 ? 0 : (count - 1) * (StrictMath.log((count - 1) / expected) - 1) + expected;
          if (count > expected && surprise > MIN_SURPRISAL) {
            table.put(NameVocabulary.pair(one, other), 1);
          }
        });
  }

  /** Only an entity's commonest name counts, so that a typo does not pass for a name. */
  private static void listWords(List<List<SampledMention>> entities, IdfTable table) {
    Map<String, Integer> holders = new HashMap<>();
    for (List<SampledMention> entity : entities) {
      if (entity.stream().anyMatch(SampledMention::uniform)) {
        commonestName(entity).forEach(word -> holders.merge(word, 1, Integer::sum));
      }
    }
    holders.forEach(
        (word, count) -> {
          if (count >= FrequencyEstimator.MIN_LISTED_COUNT) {
            table.put(NameVocabulary.word(word), StrictMath.log((double) entities.size() / count));
          }
        });
  }

  private static List<String> commonestName(List<SampledMention> entity) {
    Map<List<String>, Integer> counts = new HashMap<>();
    List<String> commonest = null;
    int most = 0;
    for (SampledMention observation : entity) {
      List<String> words = observation.features().name().words();
      int count = counts.merge(words, 1, Integer::sum);
      if (count > most) {
        most = count;
        commonest = words;
      }
    }
    return commonest;
  }
}
