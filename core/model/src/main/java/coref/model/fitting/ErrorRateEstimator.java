package coref.model.fitting;

import coref.model.comparison.ComparisonLevel;
import coref.model.comparison.NameVocabulary;
import coref.model.comparison.SingleValuedField;
import coref.model.comparison.WeightedValue;
import coref.model.factors.CostsBySource;
import coref.model.factors.DisagreementCosts;
import coref.model.factors.SingleValuedFactor;
import coref.model.factors.ValueWeighting;
import coref.model.factors.Weights;
import java.util.List;

/** Learns how often each single-valued field is written in each wrong way. */
final class ErrorRateEstimator {
  /** Pseudo-counts of mentions, with the rates that are assumed without data. */
  private static final double PSEUDO_COUNT = 50;

  private ErrorRateEstimator() {}

  /** By single-valued field. */
  static List<DisagreementCosts> estimate(
      List<SampledMention> sample,
      List<List<SampledMention>> examples,
      HouseholdEstimate household,
      NameVocabulary vocabulary,
      Weights weights) {
    DisagreementCostEstimator costs =
        new DisagreementCostEstimator(sample, household, vocabulary, weights);
    DisagreementCosts name = estimate(SingleValuedField.NAME, examples, costs, 0, weights);
    long conflict = name.repeat()[ComparisonLevel.CONFLICT.ordinal()];
    return SingleValuedField.ALL.stream()
        .map(
            field ->
                field == SingleValuedField.NAME
                    ? name
                    : estimate(field, examples, costs, conflict, weights))
        .toList();
  }

  private static DisagreementCosts estimate(
      SingleValuedField field,
      List<List<SampledMention>> examples,
      DisagreementCostEstimator costs,
      long nameConflict,
      Weights weights) {
    double[] rates =
        ComparisonLevel.ALL.stream().mapToDouble(ErrorRateEstimator::assumedRate).toArray();
    CostsBySource assumed = new CostsBySource(costs.of(field, rates, nameConflict));
    double trials = 0;
    double[] seen = new double[rates.length];
    for (List<SampledMention> entity : examples) {
      SingleValuedFactor factor = new SingleValuedFactor(assumed);
      for (SampledMention observation : entity.size() > 1 ? entity : List.<SampledMention>of()) {
        WeightedValue value = ValueWeighting.of(field, observation.features(), weights);
        if (value != null) {
          factor.add(new SingleValuedFactor(assumed, value), 1);
        }
      }
      if (factor.mentions() > 1) {
        double vote = WeightEstimator.mentionWeight(factor.mentions());
        trials += vote * (factor.mentions() - 1);
        factor.forEachLevel(level -> seen[level.ordinal()] += vote);
      }
    }
    for (int r = 0; r < rates.length; r++) {
      rates[r] = (seen[r] + PSEUDO_COUNT * rates[r]) / (trials + PSEUDO_COUNT);
    }
    return costs.of(field, rates, nameConflict);
  }

  private static double assumedRate(ComparisonLevel level) {
    return switch (level) {
      case SPELLING, TYPO, VARIANT -> 0.05;
      default -> 0.01;
    };
  }
}
