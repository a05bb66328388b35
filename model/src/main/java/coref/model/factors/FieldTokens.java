package coref.model.factors;

import coref.model.features.Field;
import java.util.List;

/**
 * Weighs the fields of one mention.
 *
 * <p>A street, its postcode and its city come together, so they must count once. The mention's
 * fields are worth what the rarest is worth, plus what each other one adds to those before it; that
 * sum is dealt out among their tokens. It takes no table of which value implies which, so it holds
 * for values that the fit never saw.
 *
 * @param values the fields' tokens
 * @param present a token for each field, weighing what it costs if none of its values is shared
 */
public record FieldTokens(Bag values, Bag present) {
  private static final double DEPENDENCE = 1;
  private static final double VALUE = 1.25;
  private static final double LIST = 3;
  private static final double TEXT = 3;
  private static final int MOST_TOKENS = 32;
  private static final double HIT = 1;
  private static final double TRUST = 0.4;
  private static final double MISS = 0.8;
  private static final double COMMON = 2;
  private static final double FLOOR = 2;
  private static final double LONG = 0.5;
  private static final double MASS = 0.7;
  private static final int LIGHTEST = 2;

  public static FieldTokens of(List<Field> fields, Weights weights) {
    int count = fields.size();
    FieldWeights[] learned = new FieldWeights[count];
    double[][] nats = new double[count][];
    double[] rarest = new double[count];
    double[] mass = new double[count];
    double[] miss = new double[count];
    int tokens = 0;
    for (int f = 0; f < count; f++) {
      Field field = fields.get(f);
      learned[f] = weights.field(field.key());
      nats[f] = new double[field.tokens().length];
      double floor = field.shape() == Field.Shape.TEXT ? FLOOR : 0;
      double sum = 0.001;
      for (int t = 0; t < nats[f].length; t++) {
        nats[f][t] =
            Math.max(
                0,
                weights.rarities().get(field.tokens()[t], learned[f].unlisted())
                    - HIT * learned[f].hit()
                    - floor);
        rarest[f] = Math.max(rarest[f], nats[f][t]);
        sum += nats[f][t];
      }
      double most =
          switch (field.shape()) {
            case VALUE -> VALUE + (nats[f].length > 4 ? LONG : 0);
            case LIST -> LIST;
            case TEXT -> TEXT;
          };
      double trust = Math.min(1, StrictMath.exp(-learned[f].hit()) / TRUST);
      mass[f] = trust * Math.min(sum, most * rarest[f]);
      rarest[f] *= trust;
      miss[f] = learned[f].number() == 0 ? 0 : Math.min(MISS * learned[f].miss(), mass[f]);
      for (int t = 0; t < nats[f].length; t++) {
        nats[f][t] *= (mass[f] + miss[f]) / sum;
      }
      tokens += nats[f].length;
    }
    double scale = DEPENDENCE * independentShare(rarest, mass, learned) + (1 - DEPENDENCE);

    long[] values = new long[tokens];
    long[] present = new long[count];
    int valueCount = 0;
    int presentCount = 0;
    for (int f = 0; f < count; f++) {
      for (int t = 0; t < nats[f].length; t++) {
        if (Value.units(scale * nats[f][t]) >= LIGHTEST) {
          values[valueCount++] =
              entry(
                  fields.get(f).tokens()[t],
                  weights.rarity(fields.get(f), fields.get(f).tokens()[t])
                      < weights.unique() - COMMON,
                  Value.units(scale * nats[f][t]));
        }
      }
      if (Value.units(scale * miss[f]) > 0) {
        present[presentCount++] = (long) learned[f].number() << 32 | Value.units(scale * miss[f]);
      }
    }
    return new FieldTokens(new Bag(values, valueCount), new Bag(present, presentCount));
  }

  private static double independentShare(double[] rarest, double[] mass, FieldWeights[] learned) {
    double together = 0.001;
    double apart = 0.001;
    for (int f = 0; f < rarest.length; f++) {
      double adds = rarest[f];
      for (int g = 0; g < rarest.length; g++) {
        if (rarest[g] > rarest[f] || (rarest[g] == rarest[f] && g < f)) {
          adds = Math.min(adds, learned[f].given(learned[g]));
        }
      }
      together += adds * (1 + MASS * (mass[f] / (rarest[f] + 0.001) - 1));
      apart += mass[f];
    }
    return together / apart;
  }

  private static long entry(long token, boolean common, int weight) {
    return ((token >>> 34 | 1) << 1 | (common ? 1 : 0)) << 32 | weight;
  }
}
