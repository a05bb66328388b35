package coref.query.index;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.util.Arrays;

/**
 * A change in how many of an entity's mentions have a name.
 *
 * @param codes {@linkplain TermIndex#code of} the terms that they add. Only a very common name uses
 *     them, but the sender cannot know which names are
 */
record NamePostingDelta(long entity, int mentions, int[] codes) {
  static NamePostingDelta of(long entity, ProfileDelta delta) {
    int[] codes = new int[delta.terms().length];
    int added = 0;
    for (int i = 0; i < codes.length; i++) {
      if (delta.count(i) > 0) {
        codes[added++] = TermIndex.code(delta.terms()[i]);
      }
    }
    return new NamePostingDelta(
        entity, delta.mentions(), added == codes.length ? codes : Arrays.copyOf(codes, added));
  }

  void writeTo(ByteWriter out) {
    out.key(entity).signed(mentions).varint(codes.length);
    for (int code : codes) {
      out.fixed32(code);
    }
  }

  static NamePostingDelta readFrom(ByteReader in) {
    NamePostingDelta posting =
        new NamePostingDelta(in.key(), (int) in.signed(), new int[in.items()]);
    in.fixed32s(posting.codes, 0);
    return posting;
  }
}
