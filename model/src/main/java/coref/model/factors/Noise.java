package coref.model.factors;

import coref.model.ByteReader;
import coref.model.ByteWriter;
import coref.model.Model;

/**
 * What it costs an entity to hold differing values of one trait. Each array is by {@link Relation}.
 *
 * @param first for a value's first mention
 * @param again for each further one, since chance does not make the same blunder twice
 * @param rivalry for a value that is common within the entity: see {@link #rivalry(Relation, long,
 *     long)}
 */
public record Noise(
    Trait trait, boolean person, long kept, long[] first, long[] again, long[] rivalry) {
  /** A value with this share of the mentions is no accident. */
  private static final double NO_ACCIDENT = 0.25;

  private static final double PROOF = 4;

  Link compare(Value value, Value leader) {
    return trait.compare(value, leader, person);
  }

  /** What a value's first mention earns. */
  long score(Link link) {
    return (long) link.evidence()
            * (link.relation() == Relation.CONFLICT || link.relation() == Relation.VARIANT
                ? kept / 8
                : Value.UNIT)
        - first[link.relation().ordinal()]
        - again[link.inherited().ordinal()];
  }

  /** What all mentions of a value earn. The link is null for the commonest value. */
  long term(Value value, Link link, long count) {
    if (count == 0) {
      return 0;
    }
    long repeats = (count - 1) * value.weight * Value.UNIT + proof(count);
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
   * they grow, so that it can pay for the rivalry of a former name.
   */
  private long proof(long count) {
    if (trait != Trait.IDENTIFIER || count == 1) {
      return 0;
    }
    return Math.round(Model.NAT * PROOF * (count * StrictMath.log((double) count) - count + 1));
  }

  void writeTo(ByteWriter out) {
    out.varint(kept).longs(first).longs(again).longs(rivalry);
  }

  static Noise read(Trait trait, boolean person, ByteReader in) {
    return new Noise(trait, person, in.varint(), in.longs(), in.longs(), in.longs());
  }
}
