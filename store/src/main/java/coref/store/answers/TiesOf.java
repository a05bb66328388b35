package coref.store.answers;

import coref.inference.decisions.Tied;
import coref.inference.rows.Lookup;
import coref.model.ByteReader;
import coref.model.ByteWriter;

/** The ties that a mention's summary carries. */
record TiesOf(String id) implements ShardQuestion<long[]> {
  @Override
  public Kind kind() {
    return Kind.TIES_OF;
  }

  @Override
  public long key() {
    return Lookup.keyOf(id);
  }

  @Override
  public void writeTo(ByteWriter out) {
    out.string(id);
  }

  static TiesOf readFrom(ByteReader in) {
    return new TiesOf(in.string());
  }

  @Override
  public void answer(Lookup shard, ByteWriter out) {
    out.longs(Tied.now(shard.rows(), shard.handleOf(id)));
  }

  @Override
  public long[] readAnswer(ByteReader in) {
    return in.longs();
  }
}
