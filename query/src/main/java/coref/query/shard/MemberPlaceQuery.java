package coref.query.shard;

import coref.inference.schema.Assignment;
import coref.inference.schema.ShardLookup;
import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;

/** Where a stored mention is listed within its entity. */
public record MemberPlaceQuery(String id) implements ShardQuery<MemberPlaceQuery.Answer> {
  /** The page is that of its {@link Assignment}. */
  public record Answer(long handle, long page) {}

  @Override
  public Kind kind() {
    return Kind.MEMBER_PLACE;
  }

  @Override
  public long key() {
    return ShardLookup.keyOf(id);
  }

  @Override
  public void writeTo(ByteWriter out) {
    out.string(id);
  }

  static MemberPlaceQuery readFrom(ByteReader in) {
    return new MemberPlaceQuery(in.string());
  }

  @Override
  public void answer(ShardLookup shard, ByteWriter out) {
    long handle = shard.handleOf(id);
    out.fixed64(handle).fixed64(shard.assignment(handle).page());
  }

  @Override
  public Answer readAnswer(ByteReader in) {
    return new Answer(in.fixed64(), in.fixed64());
  }
}
