package coref.model.factors;

import coref.model.ByteReader;
import coref.model.ByteWriter;
import coref.model.Model;
import java.util.stream.IntStream;

/**
 * What it costs an entity to hold differing values of one trait, as scores. Each array is by {@link
 * Relation}.
 *
 * @param first for a value's first mention
 * @param again for each further one, since chance does not make the same blunder twice
 * @param rivalry for a value that is common within the entity: see {@link #rivalry(Relation, long,
 *     long)}
 * @param kept what a nat in common earns a value that could be a relative's. Where there are
 *     relatives it is little, as they have the family name in common too
 * @param proof see {@link #proof(Value, long)}
 * @param unique the weight of a value that one entity alone has
 */
public record Noise(
    Trait trait,
    boolean person,
    long[] first,
    long[] again,
    long[] rivalry,
    long kept,
    long proof,
    long unique) {
  /** A value with this share of the mentions is no accident. */
  private static final double NO_ACCIDENT = 0.25;

  private static final double[] LOG_FACTORIALS =
      IntStream.range(0, 256).mapToDouble(Noise::logFactorial).toArray();

  Link compare(Value value, Value leader) {
    return trait.compare(value, leader, person);
  }

  /** What a value's first mention earns. */
  long score(Link link) {
    Relation relation = link.relation();
    long perNat = relation == Relation.CONFLICT || relation == Relation.VARIANT ? kept : Model.NAT;
    return link.evidence() * perNat / Value.PER_NAT
        - first[relation.ordinal()]
        - again[link.inherited().ordinal()];
  }

  /** What all mentions of a value earn. The link is null for the commonest value. */
  long term(Value value, Link link, long count) {
    if (count == 0) {
      return 0;
    }
    long repeats = (count - 1) * value.weight * Value.UNIT + proof(value, count);
    return link == null
        ? repeats
        : repeats + score(link) - (count - 1) * again[link.worst().ordinal()];
  }

  /**
   * A large entity may repeat a typo, but not in a quarter of its mentions. The cost grows with the
   * root of the count, as do the values that two relatives come to share.
   */
  long rivalry(Relation relation, long count, long mentions) {
    double share = Math.min(1, count / (NO_ACCIDENT * mentions));
    return Math.round(rivalry[relation.ordinal()] * (Math.sqrt((double) count) - 1) * share);
  }

  /**
   * An identifier that both sides of a merge repeat is no typo. This makes the merge gain more as
   * they grow, so that it can pay for the rivalry of a former name. It is not for a stand-in that
   * many entities were seen to have, which would draw them all together.
   */
  private long proof(Value value, long count) {
    if (proof == 0 || (long) value.weight * Value.UNIT <= unique) {
      return 0;
    }
    return Math.round(
        proof
            * (count < LOG_FACTORIALS.length ? LOG_FACTORIALS[(int) count] : logFactorial(count)));
  }

  /** By Stirling's formula, roughly; 0 for 1. */
  private static double logFactorial(long n) {
    return n <= 1 ? 0 : n * StrictMath.log((double) n) - n + 1;
  }

  void writeTo(ByteWriter out) {
    out.longs(first).longs(again).longs(rivalry).varint(kept).varint(proof).varint(unique);
  }

  static Noise read(Trait trait, boolean person, ByteReader in) {
    return new Noise(
        trait, person, in.longs(), in.longs(), in.longs(), in.varint(), in.varint(), in.varint());
  }
}
