package coref.query.shard;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.ShardLookup;
import coref.query.index.NamePostingList;
import coref.query.postings.Posting;
import coref.query.postings.PostingList;
import coref.query.postings.PostingTables;
import coref.query.postings.TermFilter;
import java.util.ArrayList;
import java.util.List;

/**
 * Those of some entities that have a name, as a {@link PostingsQuery} with these terms has them.
 */
public record NameBearersQuery(long key, long[] entities, TermFilter terms)
    implements ShardQuery<List<Posting>> {
  @Override
  public Kind kind() {
    return Kind.NAME_BEARERS;
  }

  @Override
  public void writeTo(ByteWriter out) {
    terms.writeTo(out.fixed64(key).longs(entities));
  }

  static NameBearersQuery readFrom(ByteReader in) {
    return new NameBearersQuery(in.fixed64(), in.longs(), TermFilter.readFrom(in));
  }

  @Override
  public void answer(ShardLookup shard, ByteWriter out) {
    PostingList list = new PostingList(shard.rows(), PostingTables.NAMES, key);
    List<Posting> found = new ArrayList<>();
    for (long entity : entities) {
      long mentions = list.mentionsOf(entity);
      if (mentions > 0) {
        found.add(new Posting(entity, mentions));
      }
    }
    Posting.writeAll(
        found.isEmpty() || terms.isEmpty()
            ? found
            : new NamePostingList(shard.rows(), key).asCandidates(found, terms),
        out);
  }

  @Override
  public List<Posting> readAnswer(ByteReader in) {
    return Posting.readAll(in);
  }
}
