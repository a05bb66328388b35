package coref.query.index;

import coref.dataflow.Channel;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;

/**
 * Terms that an entity has gained, for the {@link TermIndex} of one of its names. Only a very
 * common name uses them, but the sender cannot know which names are.
 *
 * @param codes {@linkplain TermIndex#code of} the terms
 */
record EntityTerms(long entity, int[] codes) {
  static final Channel<EntityTerms> CHANNEL =
      Channel.of("shared_terms", EntityTerms::writeTo, EntityTerms::readFrom);

  void writeTo(ByteWriter out) {
    out.key(entity).varint(codes.length);
    for (int code : codes) {
      out.fixed32(code);
    }
  }

  static EntityTerms readFrom(ByteReader in) {
    EntityTerms terms = new EntityTerms(in.key(), new int[in.items()]);
    in.fixed32s(terms.codes, 0);
    return terms;
  }
}
