package coref.query.index;

import coref.dataflow.Channel;
import coref.dataflow.Exchange;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.query.terms.TermCounts;
import it.unimi.dsi.fastutil.longs.LongList;

/**
 * An entity's terms, for the {@link TermIndex} of one of its names. Only a long list has one, and
 * the entity's home knows from the {@link coref.query.postings.SizeIndex} which of its lists are.
 *
 * <p>An entity with too many such names or terms to pair off is instead made a candidate in every
 * narrowed search for the name.
 *
 * @param codes {@linkplain TermIndex#code of} the terms
 */
record EntityTerms(long entity, int[] codes) {
  static final int MAX_NAMES = 16;

  private static final int[] UNKNOWN = {TermIndex.UNKNOWN_TERMS};

  /** New terms, for a long list that had the entity before. */
  static final Channel<EntityTerms> GAINED =
      Channel.of("shared_terms", EntityTerms::writeTo, EntityTerms::readFrom);

  /** All its terms, for a long list that it has joined. */
  static final Channel<EntityTerms> ALL =
      Channel.of("all_shared_terms", EntityTerms::writeTo, EntityTerms::readFrom);

  /** Of an entity that is on the long lists of so many names. */
  static EntityTerms of(long entity, LongList terms, int names) {
    if (names > MAX_NAMES || terms.size() > TermCounts.MAX_INLINE) {
      return unknown(entity);
    }
    int[] codes = new int[terms.size()];
    for (int i = 0; i < codes.length; i++) {
      codes[i] = TermIndex.code(terms.getLong(i));
    }
    return new EntityTerms(entity, codes);
  }

  static EntityTerms unknown(long entity) {
    return new EntityTerms(entity, UNKNOWN);
  }

  void send(Channel<EntityTerms> channel, LongList lists, Exchange exchange) {
    for (int i = 0; codes.length > 0 && i < lists.size(); i++) {
      exchange.send(channel, lists.getLong(i), this);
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
