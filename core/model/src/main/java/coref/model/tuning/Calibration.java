package coref.model.tuning;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.model.comparison.FixedPoint;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.ToDoubleFunction;

/**
 * What answers have taught about one type of mention: how much each kind of evidence counts, the
 * offset that each join pays, and the temperature that turns a gain into odds. Immutable.
 *
 * <p>All of its numbers are kept in fixed point, so that scores stay exact.
 */
@SuppressWarnings("EnumOrdinal")
public final class Calibration {
  /** A fitted model is twice too sure of itself: see journal/confidence.md. */
  public static final Calibration WITHOUT_ANSWERS = of(0, 2, kind -> 1);

  private final long offset;
  private final long temperature;
  private final long[] weights;

  private Calibration(long offset, long temperature, long[] weights) {
    this.offset = offset;
    this.temperature = temperature;
    this.weights = weights;
  }

  /** The offset and the temperature are in nats. */
  public static Calibration of(
      double offset, double temperature, ToDoubleFunction<Evidence> weights) {
    return new Calibration(
        fixed(offset),
        fixed(temperature),
        Evidence.ALL.stream().mapToLong(kind -> fixed(weights.applyAsDouble(kind))).toArray());
  }

  static long fixed(double value) {
    return Math.round(value * FixedPoint.NAT);
  }

  /** As a score. */
  public long offset() {
    return offset;
  }

  /** The gain that makes the odds e times as high. */
  public long temperature() {
    return temperature;
  }

  public double weight(Evidence kind) {
    return (double) weights[kind.ordinal()] / FixedPoint.NAT;
  }

  /** Takes a factor's score for a whole entity. Weighing a delta would round it otherwise. */
  public long weigh(Evidence kind, long score) {
    return score * weights[kind.ordinal()] / FixedPoint.NAT;
  }

  /** That the answer is "same". */
  public double probability(Question question) {
    long gain = question.prior() - offset;
    for (Evidence kind : Evidence.ALL) {
      gain += weigh(kind, question.evidence().get(kind.ordinal()));
    }
    return new Odds(0, temperature).probability(gain);
  }

  void writeTo(ByteWriter out) {
    out.signed(offset).varint(temperature);
    Arrays.stream(weights).forEach(out::varint);
  }

  static Calibration read(ByteReader in) {
    return new Calibration(
        in.signed(), in.varint(), Evidence.ALL.stream().mapToLong(kind -> in.varint()).toArray());
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Calibration that
        && offset == that.offset
        && temperature == that.temperature
        && Arrays.equals(weights, that.weights);
  }

  @Override
  public int hashCode() {
    return Objects.hash(offset, temperature, Arrays.hashCode(weights));
  }
}
