package coref.query.shard;

import coref.inference.schema.Lookup;
import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
import coref.query.index.Namesake;
import coref.query.index.NamesakeList;
import coref.query.index.NamesakeList.Stretch;
import java.util.ArrayList;
import java.util.List;

/** The largest entities of a name or, with terms, a stretch of those that may have them all. */
public record EntitiesNamed(long key, long from, long[] terms, int most)
    implements ShardQuestion<Stretch> {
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
    NamesakeList list = new NamesakeList(shard.rows(), key);
    Stretch stretch =
        terms.length == 0
            ? new Stretch(list.largest(most), NamesakeList.END, false)
            : list.candidates(from, terms, most);
    out.varint(stretch.namesakes().size());
    stretch.namesakes().forEach(namesake -> namesake.writeTo(out));
    out.varint(stretch.next()).varint(stretch.indexed() ? 1 : 0);
  }

  @Override
  public Stretch readAnswer(ByteReader in) {
    List<Namesake> namesakes = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      namesakes.add(Namesake.readFrom(in));
    }
    return new Stretch(namesakes, in.varint(), in.count() == 1);
  }
}
