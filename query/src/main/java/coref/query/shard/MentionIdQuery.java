package coref.query.shard;

import coref.inference.schema.ShardLookup;
import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;

/** The id of the mention with a handle that an entity lists. */
public record MentionIdQuery(long key) implements ShardQuery<String> {
  @Override
  public Kind kind() {
    return Kind.MENTION_ID;
  }

  @Override
  public void writeTo(ByteWriter out) {
    out.fixed64(key);
  }

  static MentionIdQuery readFrom(ByteReader in) {
    return new MentionIdQuery(in.fixed64());
  }

  @Override
  public void answer(ShardLookup shard, ByteWriter out) {
    out.string(shard.idAt(key));
  }

  @Override
  public String readAnswer(ByteReader in) {
    return in.string();
  }
}
