package coref.model.factors;

import coref.model.ByteReader;
import coref.model.ByteWriter;

/**
 * What it costs an entity to hold differing values of one trait. Each array is by {@link Relation}.
 *
 * @param first for a value's first mention
 * @param again for each further one, since chance does not make the same blunder twice
 * @param share for each further one, times the value's share of the mentions: a large entity may
 *     repeat a typo, but not in half of its mentions
 */
public record Noise(Trait trait, boolean person, long[] first, long[] again, long[] share) {
  Link compare(Value value, Value leader) {
    return trait.compare(value, leader, person);
  }

  long score(Link link) {
    return (long) link.evidence() * Value.UNIT - first[link.relation().ordinal()];
  }

  void writeTo(ByteWriter out) {
    out.longs(first).longs(again).longs(share);
  }

  static Noise read(Trait trait, boolean person, ByteReader in) {
    return new Noise(trait, person, in.longs(), in.longs(), in.longs());
  }
}
