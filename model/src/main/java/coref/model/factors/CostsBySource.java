package coref.model.factors;

import coref.model.comparison.ComparisonLevel;
import coref.model.comparison.SingleValuedField;
import coref.model.comparison.ValueComparison;
import coref.model.comparison.WeightedValue;
import java.util.List;

/**
 * The {@link DisagreementCosts} of one single-valued field in each source. Two values differ at the
 * costs of the stricter of their two sources. So what a difference costs does not depend on the
 * entity's other mentions, and no stranger can earn anything by making it cheaper.
 */
public final class CostsBySource {
  private final DisagreementCosts[] bySource;

  public CostsBySource(DisagreementCosts... bySource) {
    this.bySource = bySource;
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

  /** What all mentions of a value earn. */
  long term(WeightedValue value, int link, long count) {
    return (link == ValueComparison.NONE ? of(value) : of(link)).term(value, link, count);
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

  private long strictness(int source) {
    return bySource[source].first()[ComparisonLevel.CONFLICT.ordinal()];
  }
}
