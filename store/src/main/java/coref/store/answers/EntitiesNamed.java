package coref.store.answers;

import coref.inference.rows.Lookup;
import coref.model.ByteReader;
import coref.model.ByteWriter;

/** A stretch of the entities that have a name and may have all of the terms. */
record EntitiesNamed(long key, long from, long[] terms, int most)
    implements Question<Namesakes.Stretch> {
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
    new Namesakes(shard.rows(), key).read(from, terms, most).writeTo(out);
  }

  @Override
  public Namesakes.Stretch readAnswer(ByteReader in) {
    return Namesakes.Stretch.readFrom(in);
  }
}
