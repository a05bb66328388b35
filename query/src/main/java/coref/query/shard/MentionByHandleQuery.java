package coref.query.shard;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ShardLookup;
import coref.model.mentions.Mention;

/** The mention with a handle that an entity lists, unless it has more bytes than are allowed. */
public record MentionByHandleQuery(long key, int allowed)
    implements ShardQuery<MentionByHandleQuery.Answer> {
  /** {@code mention} is null if it was too long. */
  public record Answer(long handle, int bytes, Mention mention) {}

  @Override
  public Kind kind() {
    return Kind.MENTION_BY_HANDLE;
  }

  @Override
  public void writeTo(ByteWriter out) {
    out.fixed64(key).varint(allowed);
  }

  static MentionByHandleQuery readFrom(ByteReader in) {
    return new MentionByHandleQuery(in.fixed64(), in.count());
  }

  @Override
  public void answer(ShardLookup shard, ByteWriter out) {
    byte[] row = shard.rows().get(InferenceTables.MENTIONS, key);
    out.varint(row.length).raw(row, 0, row.length <= allowed ? row.length : 0);
  }

  @Override
  public Answer readAnswer(ByteReader in) {
    int bytes = in.count();
    return new Answer(key, bytes, bytes <= allowed ? Mention.readFrom(in) : null);
  }
}
