package coref.model.fitting;

import coref.model.comparison.IdfKeys;
import coref.model.factors.FieldWeights;
import coref.model.features.Features;
import coref.model.features.TokenizedField;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Learns how steady each field is within an entity, and which fields come together. */
final class FieldWeightEstimator {
  /** Pseudo-counts of trials, at the rate that is assumed without data. */
  private static final double PSEUDO_COUNT = 10;

  /** A field that is found to be less steady than this counts for less. */
  private static final double MIN_STABILITY = 0.5;

  /** A miss costs only this share of what its rate says, as rates come from what was merged. */
  private static final double MISS = 0.85;

  /** A mention's name as a hash, and its fields, each with its number and its rarest token. */
  private record MentionFields(int name, TokenizedField[] fields, int[] numbers, long[] rarest) {}

  private final FrequencyEstimator frequencies;
  private final Map<String, Integer> numbers = new HashMap<>();
  private final double[] trials;
  private final double[] hits;

  /** By field and other field, over pairs of entities that agree on the other. */
  private final double[][] pairs;

  private final double[][] agreeing;

  private FieldWeightEstimator(FrequencyEstimator frequencies) {
    this.frequencies = frequencies;
    frequencies.unlisted().keySet().forEach(key -> numbers.put(key, numbers.size() + 1));
    int size = numbers.size() + 1;
    trials = new double[size];
    hits = new double[size];
    pairs = new double[size][size];
    agreeing = new double[size][size];
  }

  static Map<String, FieldWeights> estimate(
      FrequencyEstimator frequencies,
      List<List<SampledMention>> entities,
      List<List<SampledMention>> examples,
      PopulationEstimate population) {
    FieldWeightEstimator fit = new FieldWeightEstimator(frequencies);
    examples.forEach(fit::countHits);
    fit.countAgreements(entities);
    Map<String, FieldWeights> fields = new HashMap<>();
    fit.numbers.forEach((key, number) -> fields.put(key, fit.weights(key, number, population)));
    return fields;
  }

  private FieldWeights weights(String key, int number, PopulationEstimate population) {
    double steady = (hits[number] + PSEUDO_COUNT * MIN_STABILITY) / (trials[number] + PSEUDO_COUNT);
    double[] given = new double[numbers.size() + 1];
    for (int other = 0; other < given.length; other++) {
      given[other] = -StrictMath.log((agreeing[number][other] + 0.01) / (pairs[number][other] + 2));
    }
    double whole = frequencies.unlisted().get(key).whole();
    return new FieldWeights(
        number,
        number,
        frequencies.unlisted().get(key).part(),
        key.equals(IdfKeys.ANYWHERE) ? whole : inCorpus(whole, population),
        -StrictMath.log(steady),
        -MISS * StrictMath.log(1 - steady),
        Math.min(1, steady / MIN_STABILITY),
        given);
  }

  /**
   * The sample's estimate for unlisted values is a mean frequency, which the few that nearly made
   * the list decide. The typical one is rarer, by up to the factor by which the sample is thinner
   * than the corpus. Households and colleagues share even those, so this goes a third of the way.
   */
  private static double inCorpus(double bySample, PopulationEstimate population) {
    double typical = bySample - StrictMath.log(population.samplingRate()) / 3;
    return Math.max(bySample, Math.min(StrictMath.log(population.entities()), typical));
  }

  /** For each mention, how much of each field is found in the rest of the entity. */
  private void countHits(List<SampledMention> entity) {
    if (entity.size() < 2) {
      return;
    }
    Long2IntOpenHashMap holders = new Long2IntOpenHashMap();
    int[] present = new int[trials.length];
    for (SampledMention observation : entity) {
      for (TokenizedField field : observation.features().fields()) {
        present[number(field)]++;
        for (long token : field.tokens()) {
          holders.addTo(token, 1);
        }
      }
    }
    for (SampledMention observation : entity) {
      for (TokenizedField field : observation.features().fields()) {
        int number = number(field);
        if (number > 0 && present[number] > 1) {
          double all = 0.001;
          double found = 0;
          for (long token : field.tokens()) {
            double rarity = frequencies.idf(field.key(), token);
            all += rarity;
            found += holders.get(token) > 1 ? rarity : 0;
          }
          double vote = WeightEstimator.mentionWeight(present[number]);
          trials[number] += vote;
          hits[number] += vote * found / all;
        }
      }
    }
  }

  /** Among differently named entities that share a value, which other fields agree as well. */
  private void countAgreements(List<List<SampledMention>> entities) {
    Long2ObjectMap<MentionFields> lastHolder = new Long2ObjectOpenHashMap<>();
    for (List<SampledMention> entity : entities) {
      MentionFields one = mentionFields(entity.get(0).features());
      for (int f = 0; f < one.fields.length; f++) {
        if (one.fields[f].shape() != TokenizedField.Kind.TEXT) {
          MentionFields other = lastHolder.put(one.rarest[f], one);
          if (other != null && other.name != one.name) {
            countAgreements(one, other, one.numbers[f]);
          }
        }
      }
    }
  }

  private MentionFields mentionFields(Features features) {
    TokenizedField[] fields = features.fields().toArray(new TokenizedField[0]);
    int[] numbered = new int[fields.length];
    long[] rarest = new long[fields.length];
    for (int f = 0; f < fields.length; f++) {
      numbered[f] = number(fields[f]);
      rarest[f] = rarest(fields[f]);
    }
    return new MentionFields(features.name().words().hashCode(), fields, numbered, rarest);
  }

  private void countAgreements(MentionFields one, MentionFields other, int shared) {
    for (int mine = 0; mine < one.numbers.length; mine++) {
      int number = one.numbers[mine];
      for (int theirs = 0; theirs < other.numbers.length; theirs++) {
        if (number == other.numbers[theirs]) {
          pairs[number][shared]++;
          agreeing[number][shared] += other.fields[theirs].has(one.rarest[mine]) ? 1 : 0;
        }
      }
    }
  }

  private long rarest(TokenizedField field) {
    if (field.tokens().length == 1) {
      return field.tokens()[0];
    }
    long rarest = 0;
    double highest = -1;
    for (long token : field.tokens()) {
      double rarity = frequencies.idf(field.key(), token);
      rarest = rarity > highest || (rarity == highest && token < rarest) ? token : rarest;
      highest = Math.max(highest, rarity);
    }
    return rarest;
  }

  private int number(TokenizedField field) {
    return numbers.getOrDefault(field.key(), 0);
  }
}
