package coref.query.shard;

import coref.inference.schema.Assignment;
import coref.inference.schema.Ids;
import coref.inference.schema.Lookup;
import coref.inference.schema.Tables;
import coref.inference.stages.decisions.Tied;
import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
import coref.model.mentions.Mention;
import coref.query.results.Resolved;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Optional;

/** A mention and its entity. */
public record MentionById(String id) implements ShardQuestion<Optional<Resolved>> {
  @Override
  public Kind kind() {
    return Kind.MENTION_BY_ID;
  }

  @Override
  public long key() {
    return Lookup.keyOf(id);
  }

  @Override
  public void writeTo(ByteWriter out) {
    out.string(id);
  }

  static MentionById readFrom(ByteReader in) {
    return new MentionById(in.string());
  }

  @Override
  public void answer(Lookup shard, ByteWriter out) {
    long handle = shard.handleOf(id);
    Assignment assignment = shard.assignment(handle);
    out.fixed64(assignment == null ? Ids.NONE : assignment.entity());
    if (assignment != null) {
      out.bytes(shard.rows().get(Tables.MENTIONS, handle));
      out.longs(Tied.now(shard.rows(), handle)).varint(shard.isQuarantined(handle) ? 1 : 0);
    }
  }

  @Override
  public Optional<Resolved> readAnswer(ByteReader in) {
    long entity = in.fixed64();
    if (entity == Ids.NONE) {
      return Optional.empty();
    }
    Mention mention = Lookup.mentionOf(in.bytes());
    return Optional.of(
        new Resolved(mention, Ids.format(entity), LongList.of(in.longs()), in.varint() == 1));
  }
}
