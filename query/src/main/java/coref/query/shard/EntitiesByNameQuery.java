package coref.query.shard;

import coref.inference.schema.ShardLookup;
import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
import coref.query.index.NamePosting;
import coref.query.index.NamePostingList;
import coref.query.index.NamePostingList.PostingRange;
import java.util.ArrayList;
import java.util.List;

/** The largest entities of a name or, with terms, a stretch of those that may have them all. */
public record EntitiesByNameQuery(long key, long from, long[] terms, int most)
    implements ShardQuery<PostingRange> {
  @Override
  public Kind kind() {
    return Kind.ENTITIES_NAMED;
  }

  @Override
  public void writeTo(ByteWriter out) {
    out.fixed64(key).varint(from).longs(terms).varint(most);
  }

  static EntitiesByNameQuery readFrom(ByteReader in) {
    return new EntitiesByNameQuery(in.fixed64(), in.varint(), in.longs(), in.count());
  }

  @Override
  public void answer(ShardLookup shard, ByteWriter out) {
    NamePostingList list = new NamePostingList(shard.rows(), key);
    PostingRange stretch =
        terms.length == 0
            ? new PostingRange(list.largest(most), NamePostingList.END, false)
            : list.candidates(from, terms, most);
    out.varint(stretch.namesakes().size());
    stretch.namesakes().forEach(namesake -> namesake.writeTo(out));
    out.varint(stretch.next()).varint(stretch.indexed() ? 1 : 0);
  }

  @Override
  public PostingRange readAnswer(ByteReader in) {
    List<NamePosting> namesakes = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      namesakes.add(NamePosting.readFrom(in));
    }
    return new PostingRange(namesakes, in.varint(), in.count() == 1);
  }
}
