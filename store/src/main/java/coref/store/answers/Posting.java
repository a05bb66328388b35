package coref.store.answers;

import coref.model.ByteReader;
import coref.model.ByteWriter;

/**
 * A change to an entity's place among the {@link Namesakes} of one of its spellings.
 *
 * @param from its tier before, or 0 if it did not have the spelling
 * @param to its tier now, or 0 if it no longer has it
 */
record Posting(long entity, int from, int to, byte[] digest) {
  /** 1 if the spelling is gained, -1 if it is lost, and else 0. */
  int uses() {
    return Integer.signum(to) - Integer.signum(from);
  }

  void applyTo(Namesakes namesakes) {
    if (from == to) {
      namesakes.add(entity, to, 0, digest);
      return;
    }
    if (from != 0) {
      namesakes.add(entity, from, -1, digest);
    }
    if (to != 0) {
      namesakes.add(entity, to, 1, digest);
    }
  }

  void writeTo(ByteWriter out) {
    out.key(entity).varint(from).varint(to).bytes(digest);
  }

  static Posting readFrom(ByteReader in) {
    return new Posting(in.key(), in.count(), in.count(), in.bytes());
  }
}
