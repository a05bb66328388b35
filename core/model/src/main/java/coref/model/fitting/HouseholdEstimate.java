package coref.model.fitting;

import coref.dataflow.codec.Hashes;
import coref.model.comparison.NameVocabulary;
import coref.model.comparison.SingleValuedField;
import coref.model.comparison.WeightedValue;
import coref.model.factors.ValueWeighting;
import coref.model.factors.Weights;
import coref.model.features.Features;
import coref.model.features.TokenizedField;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * Estimates what it means when two mentions with one surname share a rare value, and yet conflict.
 * In a register they are a household or a group of companies; in a noisy list they are one entity.
 * Noise changes a name or a date, and relatives differ in both, so the sample can tell which. It
 * needs no partition, so a search that has merged the households cannot hide them. Where persons
 * have neither dates nor identifiers, {@link GivenNameConflicts} tells by their names alone.
 *
 * @param relativeShare the share of such conflicts of names that mark a relative, and are no mere
 *     noise
 * @param provenShare the same without what persons' given names tell, which says nothing of a
 *     changed family name
 * @param identifying from 0, if identifiers differ from filing to filing, to 1
 */
record HouseholdEstimate(double relativeShare, double provenShare, double identifying) {
  /** At this share of conflicts between mentions of one name, identifiers count half. */
  private static final double UNSTABLE_IDENTIFIER_RATE = 0.4;

  private static final double PSEUDO_COUNT = 20;

  /** With so many dated or identified pairs, the names alone would change little. */
  private static final double ENOUGH_PAIRS = 1000;

  /** How often something held, among pairs. */
  private static final class Rate {
    double pairs;
    double held;

    void count(boolean holds) {
      pairs++;
      held += holds ? 1 : 0;
    }

    double value(double assumed) {
      return (held + PSEUDO_COUNT * assumed) / (pairs + PSEUDO_COUNT);
    }
  }

  static HouseholdEstimate of(List<SampledMention> sample, Weights weights) {
    Rate relatives = new Rate();
    Rate identifiers = new Rate();
    forEachPair(
        sample,
        weights,
        one -> one.birthDate() != null,
        (one, other) -> {
          if (differ(SingleValuedField.NAME, one, other, weights)) {
            relatives.count(differ(SingleValuedField.BIRTH_DATE, one, other, weights));
          }
        });
    forEachPair(
        sample,
        weights,
        one -> one.identifier() != null,
        (one, other) -> {
          boolean conflict = differ(SingleValuedField.IDENTIFIER, one, other, weights);
          if (differ(SingleValuedField.NAME, one, other, weights)) {
            relatives.count(conflict);
          } else if (ValueWeighting.of(SingleValuedField.NAME, one, weights).nats()
              > weights.uniqueIdf()) {
            identifiers.count(conflict);
          }
        });
    double assumed =
        weights.person() ? GivenNameConflicts.MIN_RELATIVE_SHARE : byLegalForms(sample);
    double byNames =
        weights.person() && relatives.pairs < ENOUGH_PAIRS
            ? GivenNameConflicts.relativeShare(sample, weights)
            : assumed;
    double unsteady = identifiers.value(0) / UNSTABLE_IDENTIFIER_RATE;
    return new HouseholdEstimate(
        relatives.value(byNames), relatives.value(assumed), fading(unsteady * unsteady));
  }

  /** Whether most conflicts of names are between relatives. */
  boolean hasRelatives() {
    return relativeShare > 0.5;
  }

  /** Two names with legal forms are meant to be exact, others less so. */
  private static double byLegalForms(List<SampledMention> sample) {
    double formal =
        sample.stream().filter(one -> one.features().name().qualifier() != null).count()
            / (sample.size() + 1.0);
    return (1 + 3 * formal * formal) / 4;
  }

  /** From 1 at 0, through a half at 1, to 0. */
  private static double fading(double ratio) {
    return 1 / (1 + ratio * ratio);
  }

  /**
   * Pairs each mention with one before it that has the same surname and a rare value in common, or
   * failing that a rare word, which unrelated entities share more often.
   */
  static void forEachPair(
      List<SampledMention> sample,
      Weights weights,
      Predicate<Features> eligible,
      BiConsumer<Features, Features> action) {
    Long2ObjectMap<Features> lastHolder = new Long2ObjectOpenHashMap<>();
    for (SampledMention observation : sample) {
      Features one = observation.features();
      if (!observation.inSurnameBlock() || !eligible.test(one)) {
        continue;
      }
      long surnameBlock = Hashes.of(one.name().surname(weights.person()));
      Features other = null;
      boolean byWhole = false;
      for (TokenizedField field : one.fields()) {
        for (long token : field.tokens()) {
          if (isRare(token, weights)) {
            Features last = lastHolder.put(Hashes.of(surnameBlock, token), one);
            if (last != null && (TokenizedField.isWhole(token) || !byWhole)) {
              other = last;
              byWhole = TokenizedField.isWhole(token);
            }
          }
        }
      }
      if (other != null) {
        action.accept(one, other);
      }
    }
  }

  static boolean isRare(long token, Weights weights) {
    return !weights.idfTable().has(token);
  }

  private static boolean differ(
      SingleValuedField field, Features one, Features other, Weights weights) {
    WeightedValue mine = ValueWeighting.of(field, one, weights);
    WeightedValue theirs = ValueWeighting.of(field, other, weights);
    return mine != null
        && theirs != null
        && field.differLikeRelatives(mine, theirs, NameVocabulary.empty(weights.person()));
  }
}
