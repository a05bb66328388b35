package coref.store.answers;

import coref.inference.rows.Lookup;
import coref.model.ByteReader;
import coref.model.ByteWriter;
import java.util.Optional;

/** An entity's card, if it has all of the terms. */
record CardOf(long key, long[] terms) implements ShardQuestion<Optional<Card>> {
  @Override
  public Kind kind() {
    return Kind.CARD_OF;
  }

  @Override
  public void writeTo(ByteWriter out) {
    out.key(key).longs(terms);
  }

  static CardOf readFrom(ByteReader in) {
    return new CardOf(in.key(), in.longs());
  }

  @Override
  public void answer(Lookup shard, ByteWriter out) {
    if (EntityProfile.hasAll(shard.rows(), key, terms)) {
      out.bytes(shard.rows().get(Card.TABLE, key));
    } else {
      out.varint(0);
    }
  }

  @Override
  public Optional<Card> readAnswer(ByteReader in) {
    return in.count() == 0 ? Optional.empty() : Optional.of(Card.readFrom(in));
  }
}
