package coref.query.shard;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.FormerId;
import coref.inference.schema.FormerIds;
import coref.inference.schema.ShardLookup;

/** The ids that have named the mention with this handle before its present one. */
public record FormerIdsQuery(long key) implements ShardQuery<long[]> {
  @Override
  public Kind kind() {
    return Kind.FORMER_IDS;
  }

  @Override
  public void writeTo(ByteWriter out) {
    out.fixed64(key);
  }

  static FormerIdsQuery readFrom(ByteReader in) {
    return new FormerIdsQuery(in.fixed64());
  }

  @Override
  public void answer(ShardLookup shard, ByteWriter out) {
    out.longs(FormerIds.of(shard.rows(), key).periods().stream().mapToLong(FormerId::id).toArray());
  }

  @Override
  public long[] readAnswer(ByteReader in) {
    return in.longs();
  }
}
