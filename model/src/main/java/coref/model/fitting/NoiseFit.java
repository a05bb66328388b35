package coref.model.fitting;

import coref.model.factors.Noise;
import coref.model.factors.Relation;
import coref.model.factors.Slot;
import coref.model.factors.Trait;
import coref.model.factors.TraitValues;
import coref.model.factors.Value;
import coref.model.factors.Weights;
import java.util.List;

/** Learns how often each trait is written in each wrong way, and turns the rates into costs. */
final class NoiseFit {
  private static final int RELATIONS = Relation.ALL.size();
  private static final double IMAGINED = 50;
  private static final double KIN = 0.7;
  private static final double AGAIN = 0.8;
  private static final double SHARE = 2;
  private static final double RENAME = 2;
  private static final double LAX = 0.3;
  private static final double HALFKIN = 1;
  private static final double RARE = 0.01;
  private static final double MINOR = 0.3;

  private NoiseFit() {}

  static List<Noise> estimate(
      List<List<Observation>> examples,
      double strictness,
      double unproven,
      double mass,
      Weights weights) {
    return Trait.ALL.stream()
        .map(trait -> estimate(trait, examples, strictness, unproven, mass, weights))
        .toList();
  }

  private static Noise estimate(
      Trait trait,
      List<List<Observation>> examples,
      double strictness,
      double unproven,
      double mass,
      Weights weights) {
    double trials = IMAGINED;
    double[] seen = new double[RELATIONS];
    for (Relation relation : Relation.ALL) {
      seen[relation.ordinal()] = IMAGINED * assumedRate(relation);
    }
    Noise assumed = costs(trait, seen, trials, strictness, unproven, mass, weights);
    for (List<Observation> entity : examples) {
      if (entity.size() < 2) {
        continue;
      }
      Slot slot = new Slot(assumed);
      for (Observation observation : entity) {
        Value value = TraitValues.of(trait, observation.features(), weights);
        if (value != null) {
          slot.add(new Slot(assumed, value), 1);
        }
      }
      if (slot.mentions() > 1) {
        double vote = Math.min(1, FieldFit.MOST_VOTES / slot.mentions());
        trials += vote * (slot.mentions() - 1);
        slot.forEachRelation(relation -> seen[relation.ordinal()] += vote);
      }
    }
    return costs(trait, seen, trials, strictness, unproven, mass, weights);
  }

  private static double assumedRate(Relation relation) {
    return relation == Relation.TYPO
            || relation == Relation.SPELLING
            || relation == Relation.VARIANT
        ? 0.05
        : RARE;
  }

  private static Noise costs(
      Trait trait,
      double[] seen,
      double trials,
      double strictness,
      double unproven,
      double mass,
      Weights weights) {
    long[] first = new long[RELATIONS];
    long[] again = new long[RELATIONS];
    long[] share = new long[RELATIONS];
    boolean legalForm = trait == Trait.QUALIFIER && !weights.person();
    for (Relation relation : Relation.ALL.subList(Relation.SPELLING.ordinal(), RELATIONS)) {
      int r = relation.ordinal();
      double rate = Math.max(seen[r] / trials, assumedRate(relation) / 5);
      double kin =
          relation == Relation.CONFLICT
              ? 1
              : relation.compareTo(Relation.VARIANT) >= 0 ? HALFKIN : 0;
      double cost = -StrictMath.log(rate) + KIN * kin * strictness * mass;
      cost *= legalForm ? MINOR : 1;
      first[r] = Fit.score(cost);
      double repeat = cost * (LAX + (1 - LAX) * strictness);
      again[r] =
          relation == Relation.CONFLICT
              ? Fit.score(AGAIN * repeat)
              : relation == Relation.RENAMING ? Fit.score(AGAIN * repeat * unproven) : 0;
      share[r] =
          relation == Relation.RENAMING
              ? Fit.score(RENAME * repeat)
              : relation == Relation.SPELLING || relation == Relation.CONFLICT
                  ? 0
                  : Fit.score(SHARE * repeat);
    }
    return new Noise(trait, weights.person(), first, again, share);
  }
}
