package coref.query.shard;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.ShardLookup;
import java.util.Arrays;

/** A stretch of the handles on one of a large entity's pages. */
public record MemberPageQuery(long key, int from, int to) implements ShardQuery<long[]> {
  @Override
  public Kind kind() {
    return Kind.MEMBER_PAGE;
  }

  @Override
  public void writeTo(ByteWriter out) {
    out.fixed64(key).varint(from).varint(to);
  }

  static MemberPageQuery readFrom(ByteReader in) {
    return new MemberPageQuery(in.fixed64(), in.count(), in.count());
  }

  @Override
  public void answer(ShardLookup shard, ByteWriter out) {
    out.longs(Arrays.copyOfRange(shard.page(key), from, to));
  }

  @Override
  public long[] readAnswer(ByteReader in) {
    return in.longs();
  }
}
