package coref.model.fitting;

import coref.model.comparison.Relation;
import coref.model.comparison.Trait;
import coref.model.comparison.Value;
import coref.model.comparison.Vocabulary;
import coref.model.factors.Noise;
import coref.model.factors.Slot;
import coref.model.factors.TraitValues;
import coref.model.factors.Weights;
import java.util.List;

/** Learns how often each trait is written in each wrong way. */
final class NoiseFit {
  /** Imagined mentions, with the rates that are assumed without data. */
  private static final double IMAGINED = 50;

  private NoiseFit() {}

  /** By trait. */
  static List<Noise> estimate(
      List<Observation> sample,
      List<List<Observation>> examples,
      Vocabulary vocabulary,
      Weights weights) {
    Costs costs = new Costs(sample, vocabulary, weights);
    Noise name = estimate(Trait.NAME, examples, costs, 0, weights);
    long conflict = name.again()[Relation.CONFLICT.ordinal()];
    return Trait.ALL.stream()
        .map(
            trait ->
                trait == Trait.NAME ? name : estimate(trait, examples, costs, conflict, weights))
        .toList();
  }

  private static Noise estimate(
      Trait trait,
      List<List<Observation>> examples,
      Costs costs,
      long nameConflict,
      Weights weights) {
    double[] rates = Relation.ALL.stream().mapToDouble(NoiseFit::assumedRate).toArray();
    Noise assumed = costs.of(trait, rates, nameConflict);
    double trials = 0;
    double[] seen = new double[rates.length];
    for (List<Observation> entity : examples) {
      Slot slot = new Slot(assumed);
      for (Observation observation : entity.size() > 1 ? entity : List.<Observation>of()) {
        Value value = TraitValues.of(trait, observation.features(), weights);
        if (value != null) {
          slot.add(new Slot(assumed, value), 1);
        }
      }
      if (slot.mentions() > 1) {
        double vote = Fit.vote(slot.mentions());
        trials += vote * (slot.mentions() - 1);
        slot.forEachRelation(relation -> seen[relation.ordinal()] += vote);
      }
    }
    for (int r = 0; r < rates.length; r++) {
      rates[r] = (seen[r] + IMAGINED * rates[r]) / (trials + IMAGINED);
    }
    return costs.of(trait, rates, nameConflict);
  }

  private static double assumedRate(Relation relation) {
    return switch (relation) {
      case SPELLING, TYPO, VARIANT -> 0.05;
      default -> 0.01;
    };
  }
}
