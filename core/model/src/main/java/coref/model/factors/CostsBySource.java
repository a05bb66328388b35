package coref.model.factors;

import coref.model.comparison.ComparisonLevel;
import coref.model.comparison.FixedPoint;
import coref.model.comparison.SingleValuedField;
import coref.model.comparison.ValueComparison;
import coref.model.comparison.WeightedValue;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The {@link DisagreementCosts} of one single-valued field in each source. Two values differ at the
 * costs of the stricter of their two sources.
 *
 * <p>A top value that conflicts pays as it would against the mildest of those that rank above it,
 * and a rarer value pays at its own source's costs. Unrelated values then cost the sum of their own
 * prices less the lowest, in any order. So no stranger earns anything by becoming the true value.
 * {@link StrictFormCost} does the same for one who resembles the true value.
 */
public final class CostsBySource {
  private final DisagreementCosts[] bySource;

  /** The sources that credit a repeated identifier, by ascending rate. None if only one does. */
  private final int[] crediting;

  public CostsBySource(DisagreementCosts... bySource) {
    this.bySource = bySource;
    int[] byRate =
        IntStream.range(0, bySource.length)
            .filter(source -> bySource[source].repeatedIdentifierCredit() != 0)
            .boxed()
            .sorted(Comparator.comparingLong(source -> bySource[source].repeatedIdentifierCredit()))
            .mapToInt(Integer::intValue)
            .toArray();
    crediting = byRate.length > 1 ? byRate : new int[0];
  }

  /** By single-valued field. */
  public static List<CostsBySource> of(List<Weights> sources) {
    return SingleValuedField.ALL.stream()
        .map(
            field ->
                new CostsBySource(
                    sources.stream()
                        .map(source -> source.disagreementCosts().get(field.ordinal()))
                        .toArray(DisagreementCosts[]::new)))
        .toList();
  }

  DisagreementCosts of(WeightedValue value) {
    return bySource[value.source()];
  }

  DisagreementCosts of(int link) {
    return bySource[link == ValueComparison.NONE ? 0 : ValueComparison.source(link)];
  }

  /**
   * What all mentions of a value earn. Their credit is their own source's, whichever value leads.
   */
  long term(WeightedValue value, int link, long count) {
    return (link == ValueComparison.NONE ? of(value) : of(link)).term(value, link, count)
        + (ValueComparison.conflictsWithTopValue(link)
            ? 0
            : of(value).repeatedIdentifierCredit(value, count));
  }

  int sources() {
    return bySource.length;
  }

  /** The most that two sets gain by a merge if all their mentions give one value. */
  long gainOfAgreeing(WeightedValue value, long some, long others) {
    long gain = of(value).gainOfAgreeing(value, some, others);
    for (int source : crediting) {
      gain = Math.max(gain, bySource[source].gainOfAgreeing(value, some, others));
    }
    return gain;
  }

  public boolean creditsAcrossSources() {
    return crediting.length > 0;
  }

  /** Whether a value's mentions count as repeats of the commonest identifier. */
  boolean repeats(WeightedValue value, WeightedValue top) {
    return creditsAcrossSources() && of(value).credits(value) && value.saysTheSameAs(top);
  }

  /**
   * What an identifier earns for being repeated across sources, beyond each source's own {@link
   * #term}. Two sources' repeats join at the higher of their rates, as their names differ at the
   * stricter costs. A mention of a third source does not change that rate.
   *
   * @param repeats by source
   */
  long creditAcrossSources(long[] repeats) {
    long credit = 0;
    long joined = 0;
    for (int source : crediting) {
      credit += bySource[source].creditOfJoining(joined, repeats[source]);
      joined += repeats[source];
    }
    return credit;
  }

  /**
   * All that the commonest identifier earns by joining these sources to the others: the credit of
   * its repeats, and its weight once for each.
   *
   * @param repeats by source
   * @param sources a bit for each
   */
  long earnedByJoining(long[] repeats, int sources) {
    long[] others = repeats.clone();
    int giving = 0;
    int joined = 0;
    long unique = Long.MAX_VALUE;
    for (int source : crediting) {
      if (repeats[source] > 0) {
        giving++;
        joined += sources >> source & 1;
        others[source] = (sources >> source & 1) == 0 ? repeats[source] : 0;
        unique = Math.min(unique, bySource[source].unique());
      }
    }
    if (giving < 2) {
      return 0;
    }
    long weight = unique + (long) (ValueWeighting.IDENTIFIER_CERTAINTY * FixedPoint.NAT);
    return creditAcrossSources(repeats)
        - creditAcrossSources(others)
        + Math.min(joined, giving - 1) * weight;
  }

  /** By the vocabulary of the larger source, which knows more words. */
  int compare(WeightedValue value, WeightedValue leader) {
    int larger = Math.min(value.source(), leader.source());
    int smaller = Math.max(value.source(), leader.source());
    DisagreementCosts costs = bySource[larger];
    return ValueComparison.under(
        strictness(smaller) > strictness(larger) ? smaller : larger,
        costs.field().compare(value, leader, costs.vocabulary()));
  }

  long strictness(int source) {
    return bySource[source].first()[ComparisonLevel.CONFLICT.ordinal()];
  }
}
