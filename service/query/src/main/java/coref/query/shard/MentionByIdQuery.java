package coref.query.shard;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.Assignment;
import coref.inference.schema.EntityIds;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.decisions.MentionConstraints;
import coref.model.mentions.Mention;
import coref.query.results.MentionErasedException;
import coref.query.results.ResolvedMention;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Optional;

/** A mention and its entity. {@code whole} is as in {@link MentionByHandleQuery}. */
public record MentionByIdQuery(String id, boolean whole)
    implements ShardQuery.ByMentionId<Optional<ResolvedMention>> {
  public MentionByIdQuery(String id) {
    this(id, true);
  }

  @Override
  public Kind kind() {
    return Kind.MENTION_BY_ID;
  }

  @Override
  public void writeTo(ByteWriter out) {
    out.string(id).varint(whole ? 1 : 0);
  }

  static MentionByIdQuery readFrom(ByteReader in) {
    return new MentionByIdQuery(in.string(), in.count() == 1);
  }

  @Override
  public void answer(ShardLookup shard, ByteWriter out) {
    long handle = shard.handleOf(id);
    Assignment assignment = shard.assignment(handle);
    out.fixed64(assignment == null ? EntityIds.NONE : assignment.entity());
    if (assignment != null) {
      out.bytes(MentionByHandleQuery.rowOf(shard, handle, whole));
      out.longs(MentionConstraints.current(shard.rows(), handle))
          .varint(shard.isQuarantined(handle) ? 1 : 0);
    } else {
      out.varint(shard.isErased(handle) ? 1 : 0);
    }
  }

  @Override
  public Optional<ResolvedMention> readAnswer(ByteReader in) {
    long entity = in.fixed64();
    if (entity == EntityIds.NONE) {
      if (in.varint() == 1) {
        throw new MentionErasedException(id);
      }
      return Optional.empty();
    }
    Mention mention = ShardLookup.mentionOf(in.bytes());
    return Optional.of(
        new ResolvedMention(
            mention, EntityIds.format(entity), LongList.of(in.longs()), in.varint() == 1));
  }
}
