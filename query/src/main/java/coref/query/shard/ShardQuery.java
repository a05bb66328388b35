package coref.query.shard;

import coref.inference.schema.ShardLookup;
import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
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
    MENTION_AT(MentionByHandleQuery::readFrom),
    MEMBERS_OF(EntityMembersQuery::readFrom),
    HANDLES_ON(MemberPageQuery::readFrom),
    ENTITIES_NAMED(EntitiesByNameQuery::readFrom),
    NAMES_LIKE(SimilarNamesQuery::readFrom),
    DESCRIPTION_OF(EntityPreviewQuery::readFrom),
    CONFLICTS_FROM(ConflictsQuery::readFrom),
    LINES_OF(ExportLinesQuery::readFrom),
    VERDICTS_FROM(DecisionsQuery::readFrom),
    HISTORY_ROW(ChangeHistoryQuery::readFrom),
    HOLDERS_OF(BlockMembersQuery::readFrom),
    SUM_OF(EntitySummaryQuery::readFrom),
    QUARANTINED_FROM(QuarantineQuery::readFrom);

    @SuppressWarnings("ImmutableEnumChecker")
    final Function<ByteReader, ShardQuery<?>> reader;

    Kind(Function<ByteReader, ShardQuery<?>> reader) {
      this.reader = reader;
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
