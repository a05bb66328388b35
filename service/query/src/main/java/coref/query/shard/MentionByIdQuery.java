package coref.query.shard;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.Assignment;
import coref.inference.schema.EntityIds;
import coref.inference.schema.Presence;
import coref.inference.schema.ShardLookup;
import coref.inference.schema.Withdrawal;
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

  /** The highest revision of a mention, even if that is withdrawn. */
  public record HighestRevision(String id)
      implements ShardQuery.ByMentionId<HighestRevision.Answer> {
    /**
     * @param revision {@link Withdrawal#NO_REVISION} for an unknown or erased id
     * @param afterTicket as in {@link Mention}
     * @param sent as in {@link Presence}
     */
    public record Answer(long revision, boolean isErased, long afterTicket, long sent) {
      /** If the highest revision came later, any lower one serves: none of them is resolved. */
      public long revisionAt(long ticket) {
        if (Presence.isKnownTo(ticket, revision, afterTicket, sent)) {
          return revision;
        }
        return revision == 0 ? Withdrawal.NO_REVISION : revision - 1;
      }

      public boolean isStoredOrWithdrawn() {
        return revision != Withdrawal.NO_REVISION;
      }
    }

    @Override
    public Kind kind() {
      return Kind.HIGHEST_REVISION;
    }

    static HighestRevision readFrom(ByteReader in) {
      return new HighestRevision(in.string());
    }

    @Override
    public void answer(ShardLookup shard, ByteWriter out) {
      long handle = shard.handleOf(id);
      Mention best = shard.bestBody(handle);
      Withdrawal withdrawal = Withdrawal.at(shard.rows(), handle);
      // An export without the right "admin" has restored its withdrawals without their bodies.
      out.signed(
          best != null
              ? best.revision()
              : withdrawal == null
                  ? Withdrawal.NO_REVISION
                  : withdrawal.parts().stream()
                      .mapToLong(Mention::revision)
                      .max()
                      .orElse(Withdrawal.NO_REVISION));
      out.varint(best == null && shard.isErased(handle) ? 1 : 0);
      out.varint(best == null ? 0 : best.afterTicket());
      out.varint(best == null ? 0 : Presence.numberOf(best));
    }

    @Override
    public Answer readAnswer(ByteReader in) {
      return new Answer(in.signed(), in.count() == 1, in.varint(), in.varint());
    }
  }
}
