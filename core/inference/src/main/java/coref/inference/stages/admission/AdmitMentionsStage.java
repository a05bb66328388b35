package coref.inference.stages.admission;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Precomputations;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.codec.ByteReader;
import coref.inference.context.CounterNames;
import coref.inference.schema.ConflictCause;
import coref.inference.schema.ErasedId;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.LongMentions;
import coref.inference.schema.MentionChange;
import coref.inference.schema.ShardLookup;
import coref.inference.schema.Withdrawal;
import coref.inference.stages.admission.Command.Erase;
import coref.inference.stages.admission.Command.Send;
import coref.inference.stages.admission.Command.Withdraw;
import coref.inference.stages.decisions.MentionConstraints;
import coref.inference.stages.filings.FilingRoster;
import coref.model.mentions.Mention;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Stores each mention once, at the shard of its id. {@link IdAdmission} decides whether an id is
 * served, and with which body.
 *
 * <p>A {@linkplain Mention#tombstone tombstone} marks its id as erased, and no later body of that
 * id is stored. The mention itself is removed after the search of the same pass. So is one that a
 * {@link Withdrawal} covers, but its bodies are kept, and go on being ranked.
 */
public record AdmitMentionsStage(int generation) implements Stage {
  @Override
  public Channels channels() {
    return new Channels().reads(SentBody.CHANNEL);
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    ShardLookup lookup = new ShardLookup(shard, InferenceTables.of(generation));
    exchange.forEachKey(
        SentBody.CHANNEL,
        (key, sent) ->
            byEpoch(sent).forEach(group -> admitSent(key, group, shard, lookup, counters)));
  }

  /** Between strangers the order of arrival decides, so a replay has to keep it. */
  private static Collection<List<SentBody>> byEpoch(List<SentBody> sent) {
    if (sent.size() == 1) {
      return List.of(sent);
    }
    return sent.stream().collect(groupingBy(SentBody::epoch, TreeMap::new, toList())).values();
  }

  private static void recordErasure(
      long handle,
      ErasedId erased,
      boolean wasWithheld,
      Shard shard,
      ShardLookup lookup,
      Counters counters) {
    if (!lookup.isErased(handle)) {
      Mention best = lookup.bestBody(handle);
      boolean wasWithdrawn = wasWithheld || isWithheld(handle, lookup);
      shard.put(InferenceTables.ERASED, handle, erased.named(best).toRow());
      shard.put(InferenceTables.ERASING, handle, new byte[wasWithdrawn ? 1 : 0]);
      counters.add(CounterNames.ERASED, 1);
    }
  }

  private static boolean isWithheld(long handle, ShardLookup lookup) {
    return lookup.bestBody(handle) != null && lookup.isWithdrawn(handle);
  }

  public static void admitAll(
      long key, List<byte[]> bodies, Shard shard, ShardLookup lookup, Counters counters) {
    admitSent(
        key, bodies.stream().map(it -> new SentBody(0, it)).toList(), shard, lookup, counters);
  }

  /** Reads the stored body of an id only once, however many bodies come for it. */
  public static void admitSent(
      long key, List<SentBody> bodies, Shard shard, ShardLookup lookup, Counters counters) {
    if (bodies.size() == 1 && admitIfPlain(key, bodies.get(0).body(), shard, lookup, counters)) {
      return;
    }
    bodies.stream()
        .map(Command::of)
        .collect(groupingBy(Command::id, TreeMap::new, toList()))
        .forEach((id, commands) -> admit(lookup.handleOf(id), commands, shard, lookup, counters));
  }

  /** Takes a new mention or an exact repeat, which nearly all are, without decoding it. */
  private static boolean admitIfPlain(
      long key, byte[] body, Shard shard, ShardLookup lookup, Counters counters) {
    byte[] stored = shard.get(InferenceTables.MENTIONS, key);
    if (stored != null
        || lookup.isErased(key)
        || shard.get(InferenceTables.WITHDRAWALS, key) != null
        || !Mention.hasBody(new ByteReader(body))) {
      return Arrays.equals(stored, body);
    }
    add(key, body, shard, counters);
    return true;
  }

  /** Marks a conflict that takes a lost mention's place, so that it keeps no other party out. */
  public static byte[] asSubstitute(byte[] conflict) {
    return RankedBody.rowOf(ShardLookup.mentionOf(conflict).inLoad(0, /* isGuarded= */ true));
  }

  private static void admit(
      long handle, List<Command> commands, Shard shard, ShardLookup lookup, Counters counters) {
    List<RankedBody> bodies = Command.only(Send.class, commands).stream().map(Send::body).toList();
    List<Withdraw> withdrawals = Command.only(Withdraw.class, commands);
    List<Erase> erasures = Command.only(Erase.class, commands);
    boolean wasWithheld = !erasures.isEmpty() && isWithheld(handle, lookup);
    if (lookup.isErased(handle)) {
      bodies.stream()
          .min(RankedBody.ADMISSION_ORDER)
          .ifPresent(body -> noteResent(handle, body.mention(), shard, counters));
    } else if (!bodies.isEmpty() || !withdrawals.isEmpty()) {
      apply(commands.get(0).id(), handle, bodies, withdrawals, shard, lookup, counters);
    }
    for (Erase erase : erasures) {
      recordErasure(handle, erase.erased(), wasWithheld, shard, lookup, counters);
    }
  }

  private static void noteResent(long handle, Mention body, Shard shard, Counters counters) {
    counters.add(CounterNames.RESENT_ERASED, 1);
    ErasedId erased = ErasedId.at(shard, handle);
    ErasedId named = erased.named(body);
    if (!named.equals(erased)) {
      shard.put(InferenceTables.ERASED, handle, named.toRow());
    }
  }

  private static void apply(
      String id,
      long handle,
      List<RankedBody> bodies,
      List<Withdraw> withdrawals,
      Shard shard,
      ShardLookup lookup,
      Counters counters) {
    Withdrawal before = requireNonNullElse(Withdrawal.at(shard, handle), Withdrawal.none(id));
    byte[] stored = shard.get(InferenceTables.MENTIONS, handle);
    Mention withheld = before.body();
    RankedBody held =
        withheld != null ? RankedBody.of(withheld) : stored == null ? null : new RankedBody(stored);
    UnresolvedBodies losers = new UnresolvedBodies(handle, shard, counters);
    IdAdmission admission = new IdAdmission(losers, held, before);
    admission.apply(bodies, withdrawals.stream().map(Withdraw::cover).toList());
    Mention winner = admission.best();
    if (shard.get(InferenceTables.AMBIGUOUS_FILINGS, handle) != null
        && bodies.stream().anyMatch(body -> Objects.equals(body.mention().doc(), winner.doc()))) {
      shard.delete(InferenceTables.AMBIGUOUS_FILINGS, handle);
    }
    if (winner != null) {
      withdrawals.forEach(one -> losers.listOtherLine(one.logged(), winner));
    }
    Withdrawal after = new Withdrawal(id, admission.covers(), admission.isOut() ? winner : null);
    if (!after.equals(before)) {
      shard.put(InferenceTables.WITHDRAWALS, handle, after.toRow());
    }
    if (admission.isOut()) {
      if (winner != null) {
        counters.add(CounterNames.WITHHELD, 1);
        listIfReplaced(winner, withdrawals, losers);
      }
      if (stored != null && withheld == null) {
        shard.put(InferenceTables.ERASING, handle, new byte[0]);
        counters.add(CounterNames.WITHDRAWN, 1);
      }
    } else if (stored == null) {
      add(handle, RankedBody.rowOf(winner), shard, counters);
      // The decisions that have waited for a withdrawn mention are judged again.
      var unused = MentionConstraints.release(shard, handle, counters);
    } else {
      if (withheld != null) { // An earlier epoch of the same replay has withdrawn it.
        shard.delete(InferenceTables.ERASING, handle);
        counters.add(CounterNames.WITHDRAWN, -1);
      }
      boolean isRevised = admission.isRevised() || withheld != null;
      replace(handle, RankedBody.rowOf(winner), stored, isRevised, shard, lookup, counters);
    }
  }

  /** A filing that keeps none of its parties may have come from another source. */
  private static void listIfReplaced(
      Mention party, List<Withdraw> withdrawals, UnresolvedBodies losers) {
    for (Withdraw one : withdrawals) {
      String stranger = one.logged().extra().get(FilingRoster.REPLACED_BY);
      if (stranger != null) {
        losers.keepConflict(
            RankedBody.of(party), new ConflictCause(Long.parseLong(stranger), true));
      }
    }
  }

  private static void replace(
      long handle,
      byte[] body,
      byte[] stored,
      boolean isRevised,
      Shard shard,
      ShardLookup lookup,
      Counters counters) {
    if (!Arrays.equals(body, stored)) {
      shard.put(InferenceTables.MENTIONS, handle, body);
      counters.add(CounterNames.COMPANIES, companies(body) - companies(stored));
      LongMentions.count(body, 1, counters);
      LongMentions.count(stored, -1, counters);
    }
    if (isRevised && shard.get(InferenceTables.CHANGES, handle) == null) {
      MentionChange change =
          new MentionChange(lookup.assignment(handle), ShardLookup.mentionOf(stored));
      shard.put(InferenceTables.CHANGES, handle, change.toRow());
      counters.add(CounterNames.REVISED, 1);
    }
  }

  private static void add(long handle, byte[] body, Shard shard, Counters counters) {
    shard.put(InferenceTables.MENTIONS, handle, body);
    shard.put(InferenceTables.CHANGES, handle, MentionChange.NEW.toRow());
    Precomputations.current().offer(handle, body);
    counters.add(CounterNames.ADDED, 1);
    counters.add(CounterNames.COMPANIES, companies(body));
    LongMentions.count(body, 1, counters);
  }

  private static int companies(byte[] body) {
    return Mention.typeOf(new ByteReader(body)) == Mention.Type.COMPANY ? 1 : 0;
  }
}
