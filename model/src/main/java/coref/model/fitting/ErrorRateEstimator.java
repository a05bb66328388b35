package coref.model.fitting;

import coref.model.comparison.ComparisonLevel;
import coref.model.comparison.NameVocabulary;
import coref.model.comparison.SingleValuedField;
import coref.model.comparison.WeightedValue;
import coref.model.factors.DisagreementCosts;
import coref.model.factors.SingleValuedFactor;
import coref.model.factors.ValueWeighting;
import coref.model.factors.Weights;
import java.util.List;

/** Learns how often each trait is written in each wrong way. */
final class ErrorRateEstimator {
  /** Imagined mentions, with the rates that are assumed without data. */
  private static final double IMAGINED = 50;

  private ErrorRateEstimator() {}

  /** By trait. */
  static List<DisagreementCosts> estimate(
      List<SampledMention> sample,
      List<List<SampledMention>> examples,
      NameVocabulary vocabulary,
      Weights weights) {
    DisagreementCostEstimator costs = new DisagreementCostEstimator(sample, vocabulary, weights);
    DisagreementCosts name = estimate(SingleValuedField.NAME, examples, costs, 0, weights);
    long conflict = name.again()[ComparisonLevel.CONFLICT.ordinal()];
    return SingleValuedField.ALL.stream()
        .map(
            trait ->
                trait == SingleValuedField.NAME
                    ? name
                    : estimate(trait, examples, costs, conflict, weights))
        .toList();
  }

  private static DisagreementCosts estimate(
      SingleValuedField trait,
      List<List<SampledMention>> examples,
      DisagreementCostEstimator costs,
      long nameConflict,
      Weights weights) {
    double[] rates =
        ComparisonLevel.ALL.stream().mapToDouble(ErrorRateEstimator::assumedRate).toArray();
    DisagreementCosts assumed = costs.of(trait, rates, nameConflict);
    double trials = 0;
    double[] seen = new double[rates.length];
    for (List<SampledMention> entity : examples) {
      SingleValuedFactor slot = new SingleValuedFactor(assumed);
      for (SampledMention observation : entity.size() > 1 ? entity : List.<SampledMention>of()) {
        WeightedValue value = ValueWeighting.of(trait, observation.features(), weights);
        if (value != null) {
          slot.add(new SingleValuedFactor(assumed, value), 1);
        }
      }
      if (slot.mentions() > 1) {
        double vote = WeightEstimator.vote(slot.mentions());
        trials += vote * (slot.mentions() - 1);
        slot.forEachRelation(relation -> seen[relation.ordinal()] += vote);
      }
    }
    for (int r = 0; r < rates.length; r++) {
      rates[r] = (seen[r] + IMAGINED * rates[r]) / (trials + IMAGINED);
    }
    return costs.of(trait, rates, nameConflict);
  }

  private static double assumedRate(ComparisonLevel relation) {
    return switch (relation) {
      case SPELLING, TYPO, VARIANT -> 0.05;
      default -> 0.01;
    };
  }
}
