package coref.store.answers;

import coref.inference.rows.Lookup;
import coref.inference.rows.Tables;
import coref.model.ByteReader;
import coref.model.ByteWriter;
import coref.model.Mention;

/** The mention with a handle that an entity lists. */
record MentionAt(long key) implements Question<Mention> {
  @Override
  public Kind kind() {
    return Kind.MENTION_AT;
  }

  @Override
  public void writeTo(ByteWriter out) {
    out.fixed64(key);
  }

  static MentionAt readFrom(ByteReader in) {
    return new MentionAt(in.fixed64());
  }

  @Override
  public void answer(Lookup shard, ByteWriter out) {
    byte[] row = shard.rows().get(Tables.MENTIONS, key);
    out.raw(row, 0, row.length);
  }

  @Override
  public Mention readAnswer(ByteReader in) {
    return Mention.readFrom(in);
  }
}
