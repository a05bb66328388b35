package coref.inference.stages.ids;

import coref.dataflow.RowReader;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.Hashes;
import coref.inference.schema.Assignment;
import coref.inference.schema.EntityIds;
import coref.inference.schema.FormerId;
import coref.inference.schema.FormerIds;
import coref.inference.schema.IdHistory.Role;
import coref.inference.schema.IndexTables;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MentionChange;
import coref.inference.schema.ShardLookup;
import coref.model.features.MentionAttributes;
import coref.model.mentions.Mention;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * What an epoch has done to a mention of the last snapshot, over all of its passes.
 *
 * @param to {@link EntityIds#NONE} if it was erased or withdrawn
 * @param oldParty {@link FormerId#UNCORRECTED}, unless it now names plainly another party
 * @param newParty the same
 */
record MentionMove(
    long handle, long from, long to, FormerIds before, long oldParty, long newParty) {
  /** Gives the shard's changed mentions: each new one's handle, and the others' moves. */
  static void forEach(ShardLookup shard, LongConsumer added, Consumer<MentionMove> changed) {
    RowReader rows = shard.rows();
    PartyChanges parties = new PartyChanges(shard);
    rows.scan(
        IndexTables.PREVIOUS_ENTITIES,
        (handle, row) -> {
          long from = new ByteReader(row).varint() - 1;
          if (from == EntityIds.NONE) {
            added.accept(handle);
          } else {
            byte[] change = rows.get(InferenceTables.CHANGES, handle);
            Mention replaced = change == null ? null : MentionChange.fromRow(change).replaced();
            changed.accept(of(shard, parties, handle, from, replaced));
          }
          return true;
        });
    rows.scan(
        InferenceTables.CHANGES,
        (handle, row) -> {
          if (rows.get(IndexTables.PREVIOUS_ENTITIES, handle) != null) {
            return true;
          }
          MentionChange change = MentionChange.fromRow(row);
          if (change.before() == null) {
            added.accept(handle);
          } else {
            changed.accept(of(shard, parties, handle, change.before().entity(), change.replaced()));
          }
          return true;
        });
  }

  private static MentionMove of(
      ShardLookup shard, PartyChanges parties, long handle, long from, Mention replaced) {
    long to = Assignment.entityOf(shard.assignment(handle));
    FormerIds before = FormerIds.of(shard.rows(), handle);
    long oldParty = parties.correctedFrom(handle, before, replaced);
    Mention now = oldParty == FormerId.UNCORRECTED ? null : readableMention(shard, handle);
    return now == null || partyOf(now) == oldParty
        ? new MentionMove(handle, from, to, before, FormerId.UNCORRECTED, FormerId.UNCORRECTED)
        : new MentionMove(handle, from, to, before, oldParty, partyOf(now));
  }

  /** Null if it is erased or in quarantine. Going into quarantine or out of it is no correction. */
  static Mention readableMention(ShardLookup shard, long handle) {
    return shard.isQuarantined(handle) ? null : shard.mention(handle);
  }

  /** A fingerprint, by which a correction is recognized as undone. */
  static long partyOf(Mention mention) {
    ByteWriter body = new ByteWriter().string(mention.type().name()).string(mention.name());
    new TreeMap<>(MentionAttributes.of(mention))
        .forEach((key, value) -> body.string(key).string(value));
    return Hashes.of(body.toBytes()) >>> 16 | 1;
  }

  boolean isCorrected() {
    return oldParty != FormerId.UNCORRECTED;
  }

  /** Whether the period under the last snapshot's id ends. */
  boolean endsPeriod() {
    return from != to || isCorrected();
  }

  /** The periods that the last snapshot had, of which the last is still open. */
  List<FormerId> periodsBefore() {
    return before.plus(new FormerId(from, before.since(), ShareMove.NOW)).periods();
  }

  /** The same periods, once the mention names its new party. */
  List<FormerId> periodsAfter() {
    List<FormerId> periods = periodsBefore();
    if (isCorrected()) {
      periods.replaceAll(
          it ->
              !it.isCorrected()
                  ? it.withParty(oldParty)
                  : it.party() == newParty ? it.withParty(FormerId.UNCORRECTED) : it);
    }
    return periods;
  }

  /** The mention's row in the snapshot of this epoch. */
  FormerIds after(long epoch) {
    if (to == EntityIds.NONE) {
      return FormerIds.NONE;
    }
    if (!endsPeriod()) {
      return new FormerIds(before.since(), before.periods());
    }
    List<FormerId> periods = periodsAfter();
    FormerId last = periods.remove(periods.size() - 1);
    periods.add(new FormerId(last.id(), last.since(), epoch, last.party()));
    return new FormerIds(epoch, periods);
  }

  /** The role of each of one mention's periods. */
  static List<Role> rolesOf(List<FormerId> periods) {
    List<Role> roles = new ArrayList<>(periods.size());
    LongSet seen = new LongOpenHashSet(periods.size());
    for (FormerId period : periods) {
      roles.add(
          period.isCorrected() ? Role.GONE : seen.add(period.id()) ? Role.FIRST : Role.REPEATED);
    }
    return roles;
  }
}
