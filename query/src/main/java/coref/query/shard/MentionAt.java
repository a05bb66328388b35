package coref.query.shard;

import coref.inference.schema.Lookup;
import coref.inference.schema.Tables;
import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
import coref.model.mentions.Mention;

/** The mention with a handle that an entity lists, unless it has more bytes than are allowed. */
public record MentionAt(long key, int allowed) implements ShardQuestion<MentionAt.Answer> {
  /** {@code mention} is null if it was too long. */
  public record Answer(long handle, int bytes, Mention mention) {}

  @Override
  public Kind kind() {
    return Kind.MENTION_AT;
  }

  @Override
  public void writeTo(ByteWriter out) {
    out.fixed64(key).varint(allowed);
  }

  static MentionAt readFrom(ByteReader in) {
    return new MentionAt(in.fixed64(), in.count());
  }

  @Override
  public void answer(Lookup shard, ByteWriter out) {
    byte[] row = shard.rows().get(Tables.MENTIONS, key);
    out.varint(row.length).raw(row, 0, row.length <= allowed ? row.length : 0);
  }

  @Override
  public Answer readAnswer(ByteReader in) {
    int bytes = in.count();
    return new Answer(key, bytes, bytes <= allowed ? Mention.readFrom(in) : null);
  }
}
