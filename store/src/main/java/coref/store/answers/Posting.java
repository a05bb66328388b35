package coref.store.answers;

import coref.model.ByteReader;
import coref.model.ByteWriter;

/**
 * A change to an entity's standing under one of its names, at one {@link Anchor}.
 *
 * @param rest the name's other words
 * @param from its tier before, or 0 if it did not have the name
 * @param to its tier now, or 0 if it no longer has it
 * @param places where the name has to have signposts
 * @param sifted whether a long list at this anchor keeps digests
 */
record Posting(
    String rest, long entity, int from, int to, int[] places, boolean sifted, byte[] digest) {

  void writeTo(ByteWriter out) {
    out.string(rest).key(entity).varint(from).varint(to);
    out.varint(places.length << 1 | (sifted ? 1 : 0));
    for (int place : places) {
      out.fixed(place, Short.BYTES);
    }
    out.bytes(digest);
  }

  static Posting readFrom(ByteReader in) {
    String rest = in.string();
    long entity = in.key();
    int from = in.count();
    int to = in.count();
    int counts = in.count();
    int[] places = new int[counts >>> 1];
    for (int i = 0; i < places.length; i++) {
      places[i] = in.fixed16();
    }
    return new Posting(rest, entity, from, to, places, (counts & 1) == 1, in.bytes());
  }
}
