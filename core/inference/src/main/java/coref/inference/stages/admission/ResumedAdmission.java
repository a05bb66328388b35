package coref.inference.stages.admission;

import coref.dataflow.Counters;
import coref.dataflow.Shard;
import coref.dataflow.Table;
import coref.dataflow.codec.ByteReader;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.LossList;
import coref.inference.schema.ShardLookup;
import coref.inference.schema.Withdrawal;
import coref.model.corrections.PartyComparison;
import coref.model.mentions.Mention;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * Admits logged bodies to a record that has lost some of its rows. Whether a table's row is refused
 * depends on the body that it meets, so it must not meet a later one.
 *
 * <p>If the log is whole since an intact snapshot, an id is admitted again from there, which gives
 * its conflicts too. Otherwise it resumes where its surviving row stood, and no body that came
 * before that can displace it.
 *
 * @param baselines by handle. Empty if no lost file can have had any of its bodies
 * @param isInexact whether {@link SentBody#epoch} only guesses at the order of arrival
 * @param gaplessUpTo a body with a higher {@link SentBody#epoch} may follow one that the log lacks.
 *     It is {@link Long#MAX_VALUE} if that lacks none
 * @param past what the surviving rows say of the bodies that an earlier version has judged
 * @param list takes the ids whose winner depends on such a guess, gap or judgement
 * @param survivorsAreListed whether the list already has each row that may have been replaced
 */
public record ResumedAdmission(
    Shard shard,
    LongFunction<Optional<Baseline>> baselines,
    LongPredicate isInexact,
    long gaplessUpTo,
    PastVerdicts past,
    LossList list,
    boolean survivorsAreListed) {
  private static final List<Table> BODIES =
      List.of(InferenceTables.MENTIONS, InferenceTables.SUPERSEDED, InferenceTables.CONFLICTS);

  /**
   * The last snapshot that has an id intact.
   *
   * @param upTo the last {@link SentBody#epoch} that it has taken, or 0 if there is no such
   *     snapshot
   * @param rows its record, by table and key
   * @param mayBeReplaced whether a lost file may have replaced the id's surviving row
   */
  public record Baseline(long upTo, BiFunction<Table, Long, byte[]> rows, boolean mayBeReplaced) {}

  /** Takes all bodies whose ids have this key. A tombstone has only served the numbering. */
  public void admit(long key, List<SentBody> sent) {
    List<SentBody> bodies =
        sent.stream().filter(it -> !Mention.isTombstone(new ByteReader(it.body()))).toList();
    LoggedBody.byId(bodies).forEach((id, log) -> admit(key, id, log));
  }

  /** The bodies are ranked as if none were withdrawn. The order of withdrawals does not matter. */
  private void admit(long key, String id, List<LoggedBody> log) {
    ShardLookup lookup = new ShardLookup(shard, InferenceTables.of(0));
    long handle = lookup.handleOf(id);
    List<Mention> sent = log.stream().map(it -> it.body().mention()).toList();
    Withdrawal withdrawal = Withdrawal.at(shard, handle);
    if (withdrawal == null && sent.stream().noneMatch(Mention::isWithdrawal)) {
      admitBodies(key, handle, id, log, lookup);
      return;
    }
    withdrawal = withdrawal == null ? Withdrawal.none(id) : withdrawal;
    if (withdrawal.body() != null && stored(handle) == null) {
      shard.put(InferenceTables.MENTIONS, handle, RankedBody.rowOf(withdrawal.body()));
    }
    shard.delete(InferenceTables.WITHDRAWALS, handle);
    List<LoggedBody> bodies =
        log.stream().filter(it -> !it.body().mention().isWithdrawal()).toList();
    if (!bodies.isEmpty()) {
      admitBodies(key, handle, id, bodies, lookup);
    }
    for (Mention one : sent) {
      withdrawal = one.isWithdrawal() ? withdrawal.and(one) : withdrawal;
    }
    // The repair of the record takes the mention out, if this covers it.
    shard.put(InferenceTables.WITHDRAWALS, handle, withdrawal.with(null).toRow());
  }

  private void admitBodies(
      long key, long handle, String id, List<LoggedBody> log, ShardLookup lookup) {
    RankedBody survivor = stored(handle);
    Optional<Baseline> baseline = baselines.apply(handle);
    boolean isMissing = survivor == null || survivor.isSubstitute();
    if (lookup.isErased(handle) || (baseline.isEmpty() && !isMissing)) {
      return;
    }
    byte[] first = baseline.map(it -> it.rows.apply(InferenceTables.MENTIONS, handle)).orElse(null);
    List<Optional<Verdict>> verdicts =
        past.of(handle, log, first == null && survivor != null ? survivor.row() : first);
    boolean isWhole = gaplessUpTo == Long.MAX_VALUE;
    boolean isRepeated =
        isWhole
            && handle == key
            && baseline.filter(it -> it.upTo > 0).isPresent()
            && (survivor != null || first == null)
            && repeat(handle, log, verdicts, baseline.get());
    if (!isRepeated) {
      int judged = isMissing ? 0 : countJudged(log, survivor, first, baseline.get());
      resume(key, handle, log, verdicts, judged);
    }
    RankedBody winner = stored(handle);
    if (isMissing && winner.mention().guarded() && log.get(0).arrival() > gaplessUpTo) {
      // It may have been refused.
      shard.put(InferenceTables.MENTIONS, handle, AdmitMentionsStage.asSubstitute(winner.row()));
      new UnresolvedBodies(handle, shard, new Counters()).dropConflict(winner);
    }
    boolean mayBeReplaced = baseline.filter(Baseline::mayBeReplaced).isPresent();
    if ((survivor == null || (mayBeReplaced && !survivorsAreListed))
        && (!isWhole
            || (survivor != null && !isRepeated)
            || verdicts.contains(Optional.empty())
            || log.stream()
                .anyMatch(it -> isInexact.test(it.arrival()) && competes(it.body(), winner)))) {
      list.add("maybe-older", id, winner.revision());
    }
  }

  /**
   * Admits the bodies since the baseline to its rows. Returns false, and changes nothing, if that
   * does not lead to the surviving row, or past it.
   */
  private boolean repeat(
      long handle, List<LoggedBody> log, List<Optional<Verdict>> verdicts, Baseline baseline) {
    ScratchShard scratch = new ScratchShard(shard, baseline.rows);
    byte[] survivor = shard.get(InferenceTables.MENTIONS, handle);
    byte[] row = scratch.get(InferenceTables.MENTIONS, handle);
    boolean hasMetSurvivor = survivor == null || Arrays.equals(row, survivor);
    for (int at = 0; at < log.size(); at++) {
      if (log.get(at).arrival() > baseline.upTo) {
        admitTo(scratch, handle, log.get(at).body(), verdicts.get(at));
        row = scratch.get(InferenceTables.MENTIONS, handle);
        hasMetSurvivor |= Arrays.equals(row, survivor);
      }
    }
    boolean agrees =
        row != null && (baseline.mayBeReplaced ? hasMetSurvivor : Arrays.equals(row, survivor));
    if (agrees) {
      scratch.commit(BODIES);
    }
    return agrees;
  }

  private void resume(
      long key, long handle, List<LoggedBody> log, List<Optional<Verdict>> verdicts, int judged) {
    RankedBody survivor = stored(handle);
    for (int at = 0; at < log.size(); at++) {
      RankedBody body = log.get(at).body();
      if (at >= judged || !couldDisplace(body, survivor)) {
        admitTo(shard, key, body, verdicts.get(at));
      } else if (!body.repeats(survivor)) {
        new UnresolvedBodies(handle, shard, new Counters()).keep(body, survivor);
      }
    }
  }

  private static void admitTo(Shard rows, long key, RankedBody body, Optional<Verdict> verdict) {
    AdmitMentionsStage.admitSent(
        key,
        List.of(new SentBody(0, body.row(), verdict.orElse(Verdict.OPEN))),
        rows,
        new ShardLookup(rows, InferenceTables.of(0)),
        new Counters());
  }

  private RankedBody stored(long handle) {
    byte[] row = shard.get(InferenceTables.MENTIONS, handle);
    return row == null ? null : new RankedBody(row);
  }

  /** How many of the first bodies the survivor is known to have met, or to have come after. */
  private static int countJudged(
      List<LoggedBody> log, RankedBody survivor, byte[] then, Baseline baseline) {
    if (!baseline.mayBeReplaced) {
      return log.size();
    }
    int taken = (int) log.stream().filter(it -> it.arrival() <= baseline.upTo).count();
    if (then != null && isSame(new RankedBody(then), survivor)) {
      return taken;
    }
    return IntStream.range(taken, log.size())
        .filter(at -> isSame(log.get(at).body(), survivor))
        .findFirst()
        .orElse(taken);
  }

  private static boolean isSame(RankedBody one, RankedBody other) {
    return one.load() == other.load() && one.repeats(other);
  }

  /** Any other body wins, or loses, in every order of arrival. */
  private static boolean couldDisplace(RankedBody body, RankedBody survivor) {
    return body.revision() == survivor.revision() && body.rank() >= survivor.rank();
  }

  private static boolean competes(RankedBody body, RankedBody winner) {
    return body.revision() == winner.revision()
        && (body.mention().guarded() || winner.mention().guarded())
        && PartyComparison.areStrangers(body.mention(), winner.mention());
  }
}
