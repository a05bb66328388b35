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
public record EntitiesByNameQuery(long key, long from, long[] terms, int limit)
    implements ShardQuery<PostingRange> {
  @Override
  public Kind kind() {
    return Kind.ENTITIES_BY_NAME;
  }

  @Override
  public void writeTo(ByteWriter out) {
    out.fixed64(key).varint(from).longs(terms).varint(limit);
  }

  static EntitiesByNameQuery readFrom(ByteReader in) {
    return new EntitiesByNameQuery(in.fixed64(), in.varint(), in.longs(), in.count());
  }

  @Override
  public void answer(ShardLookup shard, ByteWriter out) {
    NamePostingList list = new NamePostingList(shard.rows(), key);
    PostingRange range =
        terms.length == 0
            ? new PostingRange(list.largest(limit), NamePostingList.END)
            : list.candidates(from, terms, limit);
    out.varint(range.postings().size());
    range.postings().forEach(posting -> posting.writeTo(out));
    out.varint(range.next());
  }

  @Override
  public PostingRange readAnswer(ByteReader in) {
    List<NamePosting> namesakes = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      namesakes.add(NamePosting.readFrom(in));
    }
    return new PostingRange(namesakes, in.varint());
  }
}
