package coref.model.factors;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.model.features.TokenizedField;

/**
 * What was learned about one key. Weights are in nats.
 *
 * @param number from 1, or 0 for a key that the fit did not see
 * @param token stands for the key in a {@link TokenBag}: alike for all sources, or 0 for none
 * @param unlisted the IDF of a word or a part that is too rare to be listed
 * @param unlistedWhole the same of a {@linkplain TokenizedField#isWhole whole value}
 * @param hit minus the log of how often a mention's value is among the rest of its entity's
 *     (Fellegi and Sunter's m probability)
 * @param miss the cost of its not being there
 * @param reliability from 0, for what belongs to the filing and not the entity, such as its date,
 *     to 1
 * @param given by another field's number: the most that this field can add once that one agrees. A
 *     city adds nothing to a postcode
 */
public record FieldWeights(
    int number,
    int token,
    double unlisted,
    double unlistedWhole,
    double hit,
    double miss,
    double reliability,
    double[] given) {
  double unlisted(long token) {
    return TokenizedField.isWhole(token) ? unlistedWhole : unlisted;
  }

  FieldWeights withUnlisted(double nats) {
    return new FieldWeights(number, token, nats, unlistedWhole, hit, miss, reliability, given);
  }

  /** The most that this field adds to another. */
  double given(FieldWeights other) {
    return other.number < given.length ? given[other.number] : Double.MAX_VALUE;
  }

  FieldWeights withToken(int shared) {
    return new FieldWeights(number, shared, unlisted, unlistedWhole, hit, miss, reliability, given);
  }

  void writeTo(ByteWriter out) {
    out.varint(number).varint(token).varint(given.length);
    write(out, unlisted, unlistedWhole, hit, miss, reliability);
    write(out, given);
  }

  static FieldWeights read(ByteReader in) {
    int number = in.count();
    int token = in.count();
    double[] given = new double[in.items()];
    FieldWeights weights =
        new FieldWeights(number, token, next(in), next(in), next(in), next(in), next(in), given);
    for (int i = 0; i < given.length; i++) {
      given[i] = next(in);
    }
    return weights;
  }

  private static void write(ByteWriter out, double... values) {
    for (double value : values) {
      out.fixed64(Double.doubleToLongBits(value));
    }
  }

  private static double next(ByteReader in) {
    return Double.longBitsToDouble(in.fixed64());
  }
}
