package coref.query.shard;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ShardLookup;
import coref.model.mentions.Mention;
import java.util.Map;
import java.util.TreeMap;

/**
 * The mention with a handle that an entity lists, unless it has more bytes than are allowed.
 *
 * @param whole false to leave out its context and its private fields, such as its filing's text
 */
public record MentionByHandleQuery(long key, int allowed, boolean whole)
    implements ShardQuery<MentionByHandleQuery.Answer> {
  /** {@code mention} is null if it was too long. */
  public record Answer(long handle, int bytes, Mention mention) {}

  public MentionByHandleQuery(long key, int allowed) {
    this(key, allowed, true);
  }

  @Override
  public Kind kind() {
    return Kind.MENTION_BY_HANDLE;
  }

  @Override
  public void writeTo(ByteWriter out) {
    out.fixed64(key).varint(allowed).varint(whole ? 1 : 0);
  }

  static MentionByHandleQuery readFrom(ByteReader in) {
    return new MentionByHandleQuery(in.fixed64(), in.count(), in.count() == 1);
  }

  @Override
  public void answer(ShardLookup shard, ByteWriter out) {
    byte[] row = rowOf(shard, key, whole);
    out.varint(row.length).raw(row, 0, row.length <= allowed ? row.length : 0);
  }

  static byte[] rowOf(ShardLookup shard, long handle, boolean whole) {
    byte[] stored = shard.rows().get(InferenceTables.MENTIONS, handle);
    return whole ? stored : withoutTexts(ShardLookup.mentionOf(stored));
  }

  private static byte[] withoutTexts(Mention mention) {
    Map<String, String> extra = new TreeMap<>(mention.extra());
    extra.keySet().removeIf(field -> field.startsWith("_"));
    ByteWriter out = new ByteWriter();
    new Mention(
            mention.id(),
            mention.doc(),
            mention.type(),
            mention.name(),
            mention.attrs(),
            /* context= */ null,
            mention.revision(),
            extra)
        .writeTo(out);
    return out.toBytes();
  }

  @Override
  public Answer readAnswer(ByteReader in) {
    int bytes = in.count();
    return new Answer(key, bytes, bytes <= allowed ? Mention.readFrom(in) : null);
  }
}
