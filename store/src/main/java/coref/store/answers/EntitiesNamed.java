package coref.store.answers;

import coref.inference.rows.Lookup;
import coref.model.ByteReader;
import coref.model.ByteWriter;

/** A stretch of the entities on a long list that may have all of the terms. */
record EntitiesNamed(long key, long from, long[] terms, int most)
    implements ShardQuestion<NamesakeList.Stretch> {
  @Override
  public Kind kind() {
    return Kind.ENTITIES_NAMED;
  }

  @Override
  public void writeTo(ByteWriter out) {
    out.fixed64(key).varint(from).longs(terms).varint(most);
  }

  static EntitiesNamed readFrom(ByteReader in) {
    return new EntitiesNamed(in.fixed64(), in.varint(), in.longs(), in.count());
  }

  @Override
  public void answer(Lookup shard, ByteWriter out) {
    NamesakeList list = NamesakeList.open(shard.rows(), key);
    NamesakeList.Stretch stretch = list.read(from, terms, most);
    Namesake.writeAll(stretch.namesakes(), out);
    out.varint(stretch.next());
  }

  @Override
  public NamesakeList.Stretch readAnswer(ByteReader in) {
    return new NamesakeList.Stretch(Namesake.readAll(in), in.varint());
  }
}
