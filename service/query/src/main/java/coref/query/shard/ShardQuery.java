package coref.query.shard;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.ShardLookup;
import java.util.function.Function;

/**
 * Something that one shard can answer with a bounded number of reads. Each kind keeps both ends of
 * its wire format in one place.
 *
 * @param <A> the answer, as the gateway sees it
 */
interface ShardQuery<A> {
  /** The kinds, in the order of their numbers on the wire. */
  enum Kind {
    MENTION_BY_ID(MentionByIdQuery::readFrom),
    MENTION_BY_HANDLE(MentionByHandleQuery::readFrom),
    ENTITY_MEMBERS(EntityMembersQuery::readFrom),
    MEMBER_PAGE(EntityMembersQuery.MemberPageQuery::readFrom),
    POSTINGS(PostingsQuery::readFrom),
    NAME_BEARERS(NameBearersQuery::readFrom),
    ENTITY_OF_MENTION(EntityOfMentionQuery::readFrom),
    SIMILAR_NAMES(SimilarNamesQuery::readFrom),
    ENTITY_PREVIEW(EntityPreviewQuery::readFrom),
    CONFLICTS(ConflictsQuery::readFrom),
    EXPORT_LINES(ExportLinesQuery::readFrom),
    IDS_OF_SOURCE(SourceQueries.Ids::readFrom),
    SOURCE_COUNTS(SourceQueries.Counts::readFrom),
    DECISIONS(DecisionsQuery::readFrom),
    CHANGE_HISTORY(ChangeLogQueries.FeedRow::readFrom),
    CHANGED_LINES(ChangeLogQueries.Lines::readFrom),
    MOVES(ChangeLogQueries.Moves::readFrom),
    ENTITY_ACTIVITY(ChangeLogQueries.Activity::readFrom),
    MENTION_STAYS(ChangeLogQueries.Stays::readFrom),
    SUMMARY_OF_EPOCH(ChangeLogQueries.SummaryOfEpoch::readFrom),
    SUMMARY_AT_TIME(ChangeLogQueries.SummaryAtTime::readFrom),
    BLOCK_MEMBERS(BlockMembersQuery::readFrom),
    ENTITY_SUMMARY(EntitySummaryQuery::readFrom),
    ENTITY_ROW(ConfidenceQueries.EntityRowQuery::readFrom),
    ENTITIES_BY_SIZE(ConfidenceQueries.EntitiesBySizeQuery::readFrom),
    MEMBER_PLACE(ConfidenceQueries.MemberPlaceQuery::readFrom),
    MENTION_ID(ConfidenceQueries.MentionIdQuery::readFrom),
    QUARANTINE(QuarantineQuery::readFrom),
    HIGHEST_REVISION(MentionByIdQuery.HighestRevision::readFrom),
    TIES_OF_MENTION(TieQueries.OfMention::readFrom),
    STATED_ABOUT(TieQueries.StatedAbout::readFrom),
    ENTITY_OF_NAMED(TieQueries.EntityOfNamed::readFrom),
    TYPE_AND_SIZE(TieQueries.TypeAndSizeOf::readFrom),
    CHAIN_LIMIT(ChainLimitQuery::readFrom),
    CHAIN_MEMBERS(ChainLimitQuery.Members::readFrom),
    BINDINGS_OF_MENTION(DecisionsQuery.BindingsOf::readFrom),
    CONFLICTS_OF_BODIES(ConflictsOfBodiesQuery::readFrom),
    MOVE_OF_MENTION(ChangeLogQueries.MoveOfMention::readFrom),
    ENTITY_OF_ID(EntitySizeQueries.EntityOf::readFrom),
    ATTRIBUTE_KEY(PostingsQuery.HasAttributeKey::readFrom),
    ENTITY_SIZE(EntitySizeQueries.SizeOf::readFrom),
    ENTITY_MENTIONS(EntitySizeQueries.MentionsOf::readFrom),
    FORMER_IDS(EntityOfMentionQuery.FormerIdsOf::readFrom),
    UNSERVED_BODIES(ConflictsQuery.Unserved::readFrom);

    @SuppressWarnings("ImmutableEnumChecker")
    final Function<ByteReader, ShardQuery<?>> reader;

    Kind(Function<ByteReader, ShardQuery<?>> reader) {
      this.reader = reader;
    }
  }

  /** A query for the shard that stores a mention. */
  interface ByMentionId<A> extends ShardQuery<A> {
    String id();

    @Override
    default long key() {
      return ShardLookup.keyOf(id());
    }

    @Override
    default void writeTo(ByteWriter out) {
      out.string(id());
    }
  }

  Kind kind();

  /** A key on the shard to ask. */
  long key();

  void writeTo(ByteWriter out);

  /** Runs on the shard. */
  void answer(ShardLookup shard, ByteWriter out);

  /** Reads what {@link #answer} wrote, all of it. */
  A readAnswer(ByteReader in);
}
