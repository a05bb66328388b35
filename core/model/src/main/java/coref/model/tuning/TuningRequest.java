package coref.model.tuning;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;

/**
 * The parts of a tuning that administrators have set. The others stay as they are, even if another
 * request or a restore changes them meanwhile.
 *
 * @param values a part that is not set has the value that the request found
 */
public record TuningRequest(Tuning values, boolean setsStrictness, boolean setsWeights) {
  public Tuning applyTo(Tuning old) {
    Tuning weights = setsWeights ? values : old;
    return new Tuning(
        (setsStrictness ? values : old).strictness(), weights.persons(), weights.companies());
  }

  /** Both requests as one. */
  public TuningRequest after(TuningRequest earlier) {
    return new TuningRequest(
        applyTo(earlier.values),
        setsStrictness || earlier.setsStrictness,
        setsWeights || earlier.setsWeights);
  }

  public byte[] toBytes() {
    return values
        .writeTo(new ByteWriter())
        .varint((setsStrictness ? 1 : 0) | (setsWeights ? 2 : 0))
        .toBytes();
  }

  /** Version 0.2.0 stored only the values, and they all count as set. */
  public static TuningRequest fromBytes(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    Tuning values = Tuning.read(in);
    long parts = in.hasMore() ? in.varint() : 3;
    return new TuningRequest(values, (parts & 1) != 0, (parts & 2) != 0);
  }
}
