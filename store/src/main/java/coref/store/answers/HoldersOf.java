package coref.store.answers;

import coref.inference.rounds.Holders;
import coref.inference.rows.Lookup;
import coref.model.ByteReader;
import coref.model.ByteWriter;

/** The entities that the search's key index lists under a key. */
record HoldersOf(long key) implements ShardQuestion<Holders> {
  @Override
  public Kind kind() {
    return Kind.HOLDERS_OF;
  }

  @Override
  public void writeTo(ByteWriter out) {
    out.fixed64(key);
  }

  static HoldersOf readFrom(ByteReader in) {
    return new HoldersOf(in.fixed64());
  }

  @Override
  public void answer(Lookup shard, ByteWriter out) {
    Holders holders = Holders.of(key, shard);
    out.varint(holders.count()).longs(holders.listed());
  }

  @Override
  public Holders readAnswer(ByteReader in) {
    return new Holders(in.varint(), in.longs());
  }
}
