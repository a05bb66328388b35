package coref.model.factors;

import coref.model.ByteReader;
import coref.model.ByteWriter;

/**
 * What it costs an entity to hold differing values of one trait. Each array is by {@link Relation}.
 *
 * @param first for a value's first mention
 * @param again for each further one, since chance does not make the same blunder twice
 * @param rivalry for a value that is common within the entity: see {@link #rivalry(Relation, long,
 *     long)}
 */
public record Noise(Trait trait, boolean person, long[] first, long[] again, long[] rivalry) {
  private static final double RIVAL = 4;
  private static final double PROOF = 2;

  Link compare(Value value, Value leader) {
    return trait.compare(value, leader, person);
  }

  long score(Link link) {
    return (long) link.evidence() * Value.UNIT - first[link.relation().ordinal()];
  }

  /**
   * A large entity may repeat a typo, but not in a quarter of its mentions. A former name may be
   * that common; its cost grows only as fast as what two neighbours come to share.
   */
  long rivalry(Relation relation, long count, long mentions) {
    double repeats = (Math.sqrt((double) count) - 1) * Math.min(1, RIVAL * count / mentions);
    return Math.round(repeats * rivalry[relation.ordinal()]);
  }

  long proof(long count) {
    return trait == Trait.IDENTIFIER && count > 1
        ? Math.round(1024 * PROOF * (count * StrictMath.log(count) - count + 1))
        : 0;
  }

  void writeTo(ByteWriter out) {
    out.longs(first).longs(again).longs(rivalry);
  }

  static Noise read(Trait trait, boolean person, ByteReader in) {
    return new Noise(trait, person, in.longs(), in.longs(), in.longs());
  }
}
