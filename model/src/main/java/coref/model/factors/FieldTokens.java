package coref.model.factors;

import coref.model.features.Field;
import java.util.Arrays;
import java.util.List;

/**
 * Weighs the fields of one mention.
 *
 * <p>A street, its postcode and its city come together, so they must count once. The mention's
 * fields are worth what the rarest is worth, plus what each other one adds to those before it; that
 * sum is dealt out among their tokens. It takes no table of which value implies which, so it holds
 * for values that the fit never saw.
 *
 * @param values the tokens of attributes
 * @param present a token for each field, weighing what it costs if none of its values is shared
 * @param words the tokens of running text
 */
public record FieldTokens(Bag values, Bag present, Bag words) {
  private static final double DEPENDENCE = 0.7;
  private static final double FULL_ITEMS = 3;
  private static final int MOST_WORDS = 32;
  private static final double TEXT_LENGTH = 40;
  private static final double PARTS = 0.25;

  public static FieldTokens of(List<Field> fields, Weights weights) {
    int count = fields.size();
    FieldWeights[] learned = new FieldWeights[count];
    double[][] rarities = new double[count][];
    double[] rarest = new double[count];
    int tokens = 0;
    for (int f = 0; f < count; f++) {
      Field field = fields.get(f);
      learned[f] = weights.field(field.key());
      rarities[f] = new double[field.tokens().length];
      for (int t = 0; t < rarities[f].length; t++) {
        rarities[f][t] = weights.rarities().get(field.tokens()[t], learned[f].unlisted());
        rarest[f] = Math.max(rarest[f], field.shape() == Field.Shape.TEXT ? 0 : rarities[f][t]);
      }
      tokens += rarities[f].length;
    }
    double independent = independentShare(rarest, learned);
    double scale = DEPENDENCE * independent + (1 - DEPENDENCE);

    long[] values = new long[tokens];
    long[] present = new long[count];
    long[] words = new long[tokens];
    int valueCount = 0;
    int presentCount = 0;
    int wordCount = 0;
    for (int f = 0; f < count; f++) {
      Field field = fields.get(f);
      double sum = 0.001;
      for (double rarity : rarities[f]) {
        sum += rarity;
      }
      double miss = learned[f].miss();
      double gain =
          Math.max(0, rarest[f] + PARTS * Math.min(rarest[f], sum - rarest[f]) - learned[f].hit());
      miss = Math.min(miss, gain);
      for (int t = 0; t < rarities[f].length; t++) {
        double rarity = rarities[f][t];
        double nats =
            switch (field.shape()) {
              case VALUE -> (gain + miss) * rarity / sum;
              case LIST ->
                  Math.max(0, rarity - learned[f].hit() + miss)
                      * Math.min(1, FULL_ITEMS / rarities[f].length);
              case TEXT -> 0;
            };
        if (Value.units(scale * nats) > 0) {
          values[valueCount++] = entry(field.tokens()[t], Value.units(scale * nats));
        }
        if (field.shape() == Field.Shape.TEXT
            || (field.shape() == Field.Shape.VALUE && rarities[f].length > 4)) {
          words[wordCount++] = (long) -Value.units(rarity) << 32 | field.tokens()[t] >>> 33 | 1;
        }
      }
      if (field.shape() != Field.Shape.TEXT
          && learned[f].number() > 0
          && Value.units(scale * miss) > 0) {
        present[presentCount++] = (long) learned[f].number() << 32 | Value.units(scale * miss);
      }
    }
    return new FieldTokens(
        new Bag(values, valueCount), new Bag(present, presentCount), text(words, wordCount));
  }

  /** The rarest words, as a vector of fixed length. */
  private static Bag text(long[] words, int count) {
    Arrays.sort(words, 0, count);
    int kept = Math.min(count, MOST_WORDS);
    double squares = 1;
    for (int i = 0; i < kept; i++) {
      squares += (double) (words[i] >> 32) * (words[i] >> 32);
    }
    double length = Math.sqrt(squares + 2.0 * 64 * 64);
    int used = 0;
    for (int i = 0; i < kept; i++) {
      long weight = Math.round(-(words[i] >> 32) * TEXT_LENGTH / length);
      if (weight > 3) {
        words[used++] = words[i] << 32 | weight;
      }
    }
    return new Bag(words, used);
  }

  private static double independentShare(double[] rarest, FieldWeights[] learned) {
    double together = 0.001;
    double apart = 0.001;
    for (int f = 0; f < rarest.length; f++) {
      double adds = rarest[f];
      for (int g = 0; g < rarest.length; g++) {
        if (rarest[g] > rarest[f] || (rarest[g] == rarest[f] && g < f)) {
          adds = Math.min(adds, learned[f].given(learned[g]));
        }
      }
      together += adds;
      apart += rarest[f];
    }
    return together / apart;
  }

  private static long entry(long token, int weight) {
    return (token >>> 33 | 1) << 32 | weight;
  }
}
