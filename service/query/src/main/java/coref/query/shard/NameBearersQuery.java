package coref.query.shard;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.ShardLookup;
import coref.query.postings.PostingList;
import coref.query.postings.PostingTables;
import java.util.Arrays;

/** Those of some entities that have a name. */
public record NameBearersQuery(long key, long[] entities) implements ShardQuery<long[]> {
  @Override
  public Kind kind() {
    return Kind.NAME_BEARERS;
  }

  @Override
  public void writeTo(ByteWriter out) {
    out.fixed64(key).longs(entities);
  }

  static NameBearersQuery readFrom(ByteReader in) {
    return new NameBearersQuery(in.fixed64(), in.longs());
  }

  @Override
  public void answer(ShardLookup shard, ByteWriter out) {
    PostingList list = new PostingList(shard.rows(), PostingTables.NAMES, key);
    out.longs(Arrays.stream(entities).filter(entity -> list.mentionsOf(entity) > 0).toArray());
  }

  @Override
  public long[] readAnswer(ByteReader in) {
    return in.longs();
  }
}
