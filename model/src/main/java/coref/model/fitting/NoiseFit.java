package coref.model.fitting;

import coref.model.factors.FieldValues;
import coref.model.factors.Noise;
import coref.model.factors.Relation;
import coref.model.factors.Slot;
import coref.model.factors.Trait;
import coref.model.factors.TraitValues;
import coref.model.factors.Value;
import coref.model.factors.Weights;
import coref.model.features.Features;
import coref.model.features.Field;
import java.util.List;

/** Learns how often each trait is written in each wrong way, and turns the rates into costs. */
final class NoiseFit {
  private static final int RELATIONS = Relation.ALL.size();
  private static final double IMAGINED = 50;
  private static final double KIN = 0.45;
  private static final double TEXTUAL = 0.8;
  private static final double AGAIN = 0.8;
  private static final double RIVALRY = 2;
  private static final double RENAME = 2;
  private static final double FORFEIT = 1;
  private static final double VAR = 1;
  private static final double MARRIAGE = 0.3;
  private static final double LAX = 0.4;
  private static final double RARE = 0.01;
  private static final double MINOR = 0.3;

  private final Weights weights;
  private final Lookalikes lookalikes;

  /** In nats: what a rival value must cost beyond its rate, to outweigh what relatives share. */
  private final double surcharge;

  private final double bulk;

  /** From 0 to 1: how far the corpus lacks the dates and identifiers that can prove a renaming. */
  private final double unproven;

  NoiseFit(List<Observation> sample, Weights weights) {
    this.weights = weights;
    lookalikes = Lookalikes.of(sample, weights);
    List<Features> some = sample.stream().limit(2000).map(Observation::features).toList();
    double all = 0;
    double open = 0;
    double coded = 0;
    for (Features features : some) {
      all += FieldValues.weight(features.fields(), weights);
      open +=
          FieldValues.weight(
              features.fields().stream()
                  .filter(field -> field.shape() != Field.Shape.VALUE)
                  .toList(),
              weights);
      coded += features.hasCode() ? 1 : 0;
    }
    int count = some.size() + 1;
    bulk = TEXTUAL * open / count;
    // A large entity holds much of anyone's lists and text, even where there are no relatives.
    surcharge =
        Math.max(KIN * lookalikes.strictness() * Math.max(weights.unique(), all / count), bulk);
    unproven = Fit.lack(coded / count);
  }

  /** By trait. */
  List<Noise> estimate(List<List<Observation>> examples) {
    return Trait.ALL.stream().map(trait -> estimate(trait, examples)).toList();
  }

  private Noise estimate(Trait trait, List<List<Observation>> examples) {
    double trials = IMAGINED;
    double[] seen = new double[RELATIONS];
    for (Relation relation : Relation.ALL) {
      seen[relation.ordinal()] = IMAGINED * assumedRate(relation);
    }
    Noise assumed = costs(trait, seen, trials);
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
    return costs(trait, seen, trials);
  }

  private static double assumedRate(Relation relation) {
    return switch (relation) {
      case SPELLING, TYPO, VARIANT -> 0.05;
      default -> RARE;
    };
  }

  private Noise costs(Trait trait, double[] seen, double trials) {
    long[] first = new long[RELATIONS];
    long[] again = new long[RELATIONS];
    long[] rivalry = new long[RELATIONS];
    double importance =
        trait == Trait.IDENTIFIER
            ? lookalikes.identifying()
            : trait == Trait.QUALIFIER && !weights.person() ? MINOR : 1;
    for (Relation relation : Relation.ALL) {
      if (relation.isNoise()) {
        int r = relation.ordinal();
        double rate = Math.max(seen[r] / trials, assumedRate(relation) / 5);
        double cost =
            importance
                * (-StrictMath.log(rate)
                    + (relation.isRivalry()
                        ? surcharge
                            * (relation == Relation.RENAMING && weights.person()
                                ? MARRIAGE
                                : relation == Relation.VARIANT ? VAR : 1)
                        : 0));
        double repeat = cost * (LAX + (1 - LAX) * lookalikes.strictness());
        repeat =
            relation == Relation.CONFLICT || (relation == Relation.RENAMING && unproven > 0)
                ? Math.max(repeat, importance * bulk)
                : repeat;
        first[r] = Fit.score(cost);
        again[r] =
            Fit.score(
                AGAIN
                    * repeat
                    * (relation == Relation.CONFLICT
                        ? 1
                        : relation == Relation.RENAMING ? unproven : 0));
        rivalry[r] =
            relation == Relation.SPELLING || relation == Relation.CONFLICT
                ? 0
                : Fit.score((relation == Relation.RENAMING ? RENAME : RIVALRY) * repeat);
      }
    }
    return new Noise(
        trait,
        weights.person(),
        Fit.score(1 - FORFEIT * lookalikes.strictness()),
        first,
        again,
        rivalry);
  }
}
