package coref.model.fitting;

import coref.dataflow.codec.Hashes;
import coref.model.comparison.ComparisonLevel;
import coref.model.comparison.IdfKeys;
import coref.model.comparison.NameVocabulary;
import coref.model.comparison.SingleValuedField;
import coref.model.comparison.ValueComparison;
import coref.model.factors.ValueWeighting;
import coref.model.factors.Weights;
import coref.model.features.Features;
import coref.model.features.ParsedName;
import coref.model.features.TokenizedField;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * Tells from names alone whether two given names at one home are two people. They are, unless the
 * source shows both signs of noise: it misspells given names about as often as it replaces them,
 * and it does not repeat the replacement. journal/households-without-dates.md has the counts.
 */
final class GivenNameConflicts {
  /** Both signs are indirect, so neither may rule relatives out. */
  static final double MIN_RELATIVE_SHARE = 0.25;

  /** Pseudo-counts of conflicts between relatives, which decide for a very small source. */
  private static final double ASSUMED_RELATIVES = 3;

  /** Where fewer conflicts of two steady names are expected, their number tells little. */
  private static final double MIN_EXPECTED = 10;

  /** Errors that are copied from row to row give up to this share of the expected number. */
  private static final double COPIED_ERRORS = 0.5;

  private final Weights weights;
  private final Set<Features> steady;
  private double misspellings;
  private double conflicts;
  private double steadyConflicts;

  private GivenNameConflicts(List<SampledMention> sample, Weights weights) {
    this.weights = weights;
    steady = steadyMentions(sample, weights);
    HouseholdEstimate.forEachPair(sample, weights, one -> true, this::count);
  }

  /** Of the conflicts between persons with one surname and a rare value in common. */
  static double relativeShare(List<SampledMention> sample, Weights weights) {
    // Those who share a word of a long text need not share a home.
    if (weights.idfTable().get(IdfKeys.LONG_TEXTS, 0) > 0) {
      return MIN_RELATIVE_SHARE;
    }
    GivenNameConflicts seen = new GivenNameConflicts(sample, weights);
    long mentions = sample.stream().filter(SampledMention::inSurnameBlock).count();
    double share = Math.max(seen.byMisspellings(), seen.byRepeats(mentions));
    return Math.max(MIN_RELATIVE_SHARE, Math.min(1, share));
  }

  /** The conflicts beyond those that noise explains. A source without any has only relatives. */
  private double byMisspellings() {
    return 1 - misspellings / (conflicts + ASSUMED_RELATIVES);
  }

  /** Each of two relatives repeats their name as often as anyone does. */
  private double byRepeats(long mentions) {
    double repeating = steady.size() / (mentions + 1.0);
    double ofExpected = steadyConflicts / (repeating * repeating * conflicts + MIN_EXPECTED);
    return (ofExpected - COPIED_ERRORS) / (1 - COPIED_ERRORS);
  }

  private void count(Features one, Features other) {
    ComparisonLevel level = level(one, other, weights);
    boolean bothSteady = steady.contains(one) && steady.contains(other);
    if (level.isTypicalOfRelatives() || areTwoGenerations(one.name(), other.name())) {
      conflicts++;
      steadyConflicts += bothSteady ? 1 : 0;
    } else if (level.isNoise() && !bothSteady) {
      misspellings++;
    }
  }

  private static boolean areTwoGenerations(ParsedName one, ParsedName other) {
    return one.qualifier() != null
        && other.qualifier() != null
        && !one.qualifier().equals(other.qualifier());
  }

  /** How two persons' names differ by their letters, whatever the corpus says of the words. */
  static ComparisonLevel level(Features one, Features other, Weights weights) {
    return one.name().words().equals(other.name().words())
        ? ComparisonLevel.PART
        : ValueComparison.level(
            SingleValuedField.NAME.compare(
                ValueWeighting.of(SingleValuedField.NAME, one, weights),
                ValueWeighting.of(SingleValuedField.NAME, other, weights),
                NameVocabulary.empty(true)));
  }

  /** Those that share their very name, and a rare value, with another. */
  private static Set<Features> steadyMentions(List<SampledMention> sample, Weights weights) {
    Set<Features> steady = Collections.newSetFromMap(new IdentityHashMap<>());
    Long2ObjectMap<Features> lastHolder = new Long2ObjectOpenHashMap<>();
    for (SampledMention observation : sample) {
      if (!observation.inSurnameBlock()) {
        continue;
      }
      Features one = observation.features();
      int name = one.name().words().hashCode();
      for (TokenizedField field : one.fields()) {
        for (long token : field.tokens()) {
          Features last =
              HouseholdEstimate.isRare(token, weights)
                  ? lastHolder.put(Hashes.of(name, token), one)
                  : null;
          if (last != null) {
            steady.add(last);
            steady.add(one);
          }
        }
      }
    }
    return steady;
  }
}
