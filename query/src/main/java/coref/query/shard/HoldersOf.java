package coref.query.shard;

import coref.inference.blocking.Holders;
import coref.inference.schema.Lookup;
import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;

/** The entities that the search's key index lists under a key. */
public record HoldersOf(long key) implements ShardQuestion<Holders> {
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
