package coref.query.index;

import coref.dataflow.Channel;
import coref.dataflow.Exchange;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;

/**
 * An entity's terms, for the {@link TermIndex} of one of its names. Only a long list has one, and
 * the entity's home knows from the {@link coref.query.postings.SizeIndex} which of its lists are.
 *
 * @param codes {@linkplain TermIndex#code of} the terms
 */
record EntityTerms(long entity, int[] codes) {
  /** New terms, for a long list that had the entity before. */
  static final Channel<EntityTerms> GAINED =
      Channel.of("shared_terms", EntityTerms::writeTo, EntityTerms::readFrom);

  /** All its terms, for a long list that it has joined. */
  static final Channel<EntityTerms> ALL =
      Channel.of("all_shared_terms", EntityTerms::writeTo, EntityTerms::readFrom);

  void send(Channel<EntityTerms> channel, long list, Exchange exchange) {
    if (codes.length > 0) {
      exchange.send(channel, list, this);
    }
  }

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
