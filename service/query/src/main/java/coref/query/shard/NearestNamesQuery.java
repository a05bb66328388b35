package coref.query.shard;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.ShardLookup;
import coref.model.mentions.Mention;
import coref.query.index.FuzzyNameIndex;
import coref.query.index.NameIndexKey;
import coref.query.names.SearchName;
import coref.query.names.TypeBit;
import java.util.ArrayList;
import java.util.List;

/** The names under one anchor that are nearest to a name, for the gateway to rank. */
public record NearestNamesQuery(
    NameIndexKey indexKey, SearchName name, Mention.Type type, int limit)
    implements ShardQuery<List<SearchName>> {
  @Override
  public Kind kind() {
    return Kind.NEAREST_NAMES;
  }

  @Override
  public long key() {
    return indexKey.key(0, 0);
  }

  @Override
  public void writeTo(ByteWriter out) {
    write(name, indexKey.writeTo(out));
    out.varint(TypeBit.of(type)).varint(limit);
  }

  static NearestNamesQuery readFrom(ByteReader in) {
    return new NearestNamesQuery(
        NameIndexKey.readFrom(in), readName(in), TypeBit.in(in.count()), in.count());
  }

  @Override
  public void answer(ShardLookup shard, ByteWriter out) {
    List<SearchName> names = FuzzyNameIndex.findNearest(shard.rows(), indexKey, name, type, limit);
    out.varint(names.size());
    names.forEach(other -> write(other, out));
  }

  @Override
  public List<SearchName> readAnswer(ByteReader in) {
    List<SearchName> names = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      names.add(readName(in));
    }
    return names;
  }

  private static void write(SearchName name, ByteWriter out) {
    out.string(String.join(" ", name.words()));
  }

  private static SearchName readName(ByteReader in) {
    return new SearchName(List.of(in.string().split(" ", -1)));
  }
}
