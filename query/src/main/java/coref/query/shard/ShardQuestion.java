package coref.query.shard;

import coref.inference.schema.Lookup;
import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
import java.util.function.Function;

/**
 * Something that one shard can answer with a bounded number of reads. Each kind keeps both ends of
 * its wire format in one place.
 *
 * @param <A> the answer, as the gateway sees it
 */
interface ShardQuestion<A> {
  /** The kinds, in the order of their numbers on the wire. */
  enum Kind {
    MENTION_BY_ID(MentionById::readFrom),
    MENTION_AT(MentionAt::readFrom),
    MEMBERS_OF(MembersOf::readFrom),
    HANDLES_ON(HandlesOn::readFrom),
    ENTITIES_NAMED(EntitiesNamed::readFrom),
    NAMES_LIKE(NamesLike::readFrom),
    DESCRIPTION_OF(DescriptionOf::readFrom),
    CONFLICTS_FROM(ConflictsFrom::readFrom),
    LINES_OF(LinesOf::readFrom),
    VERDICTS_FROM(VerdictsFrom::readFrom),
    HISTORY_ROW(HistoryRow::readFrom),
    HOLDERS_OF(HoldersOf::readFrom),
    SUM_OF(SumOf::readFrom),
    QUARANTINED_FROM(QuarantinedFrom::readFrom);

    @SuppressWarnings("ImmutableEnumChecker")
    final Function<ByteReader, ShardQuestion<?>> reader;

    Kind(Function<ByteReader, ShardQuestion<?>> reader) {
      this.reader = reader;
    }
  }

  Kind kind();

  /** A key on the shard to ask. */
  long key();

  void writeTo(ByteWriter out);

  /** Runs on the shard. */
  void answer(Lookup shard, ByteWriter out);

  /** Reads what {@link #answer} wrote, all of it. */
  A readAnswer(ByteReader in);
}
