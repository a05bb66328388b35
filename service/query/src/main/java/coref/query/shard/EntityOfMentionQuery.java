package coref.query.shard;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.FormerId;
import coref.inference.schema.FormerIds;
import coref.inference.schema.ShardLookup;

/** The id of the entity that holds the mention with this handle. */
public record EntityOfMentionQuery(long key) implements ShardQuery<Long> {
  @Override
  public Kind kind() {
    return Kind.ENTITY_OF_MENTION;
  }

  @Override
  public void writeTo(ByteWriter out) {
    out.fixed64(key);
  }

  static EntityOfMentionQuery readFrom(ByteReader in) {
    return new EntityOfMentionQuery(in.fixed64());
  }

  @Override
  public void answer(ShardLookup shard, ByteWriter out) {
    out.key(shard.assignment(key).entity());
  }

  @Override
  public Long readAnswer(ByteReader in) {
    return in.key();
  }

  /** The ids that have named the mention with this handle before its present one. */
  public record FormerIdsOf(long key) implements ShardQuery<long[]> {
    @Override
    public Kind kind() {
      return Kind.FORMER_IDS;
    }

    @Override
    public void writeTo(ByteWriter out) {
      out.fixed64(key);
    }

    static FormerIdsOf readFrom(ByteReader in) {
      return new FormerIdsOf(in.fixed64());
    }

    @Override
    public void answer(ShardLookup shard, ByteWriter out) {
      out.longs(
          FormerIds.of(shard.rows(), key).periods().stream().mapToLong(FormerId::id).toArray());
    }

    @Override
    public long[] readAnswer(ByteReader in) {
      return in.longs();
    }
  }
}
