package coref.model.factors;

import coref.model.ByteReader;
import coref.model.ByteWriter;

/**
 * What was learned about one key. All are in nats.
 *
 * @param number from 1, or 0 for a key that the fit did not see
 * @param unlisted the rarity of a value that is too rare to be listed
 * @param hit minus the log of how often a mention's value is among the rest of its entity's
 * @param miss minus the log of how often it is not
 * @param given by another field's number: the most that this field can add once that one agrees. A
 *     city adds nothing to a postcode
 */
public record FieldWeights(int number, double unlisted, double hit, double miss, double[] given) {
  /** The most that this field adds to another. */
  double given(FieldWeights other) {
    return other.number < given.length ? given[other.number] : Double.MAX_VALUE;
  }

  void writeTo(ByteWriter out) {
    out.varint(number).varint(given.length);
    for (double nats : new double[] {unlisted, hit, miss}) {
      out.fixed64(Double.doubleToLongBits(nats));
    }
    for (double nats : given) {
      out.fixed64(Double.doubleToLongBits(nats));
    }
  }

  static FieldWeights read(ByteReader in) {
    int number = in.count();
    double[] given = new double[in.count()];
    FieldWeights weights = new FieldWeights(number, nats(in), nats(in), nats(in), given);
    for (int i = 0; i < given.length; i++) {
      given[i] = nats(in);
    }
    return weights;
  }

  private static double nats(ByteReader in) {
    return Double.longBitsToDouble(in.fixed64());
  }
}
