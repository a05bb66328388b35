package coref.inference.stages.replay;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.partitioningBy;

import coref.dataflow.Counters;
import coref.dataflow.Shard;
import coref.dataflow.Table;
import coref.dataflow.codec.ByteReader;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.LossList;
import coref.inference.schema.Presence.Cover;
import coref.inference.schema.ShardLookup;
import coref.inference.schema.Withdrawal;
import coref.inference.stages.admission.AdmitMentionsStage;
import coref.inference.stages.admission.IdAdmission;
import coref.inference.stages.admission.RankedBody;
import coref.inference.stages.admission.SentBody;
import coref.inference.stages.admission.UnresolvedBodies;
import coref.inference.stages.admission.Verdict;
import coref.model.corrections.PartyComparison;
import coref.model.mentions.Mention;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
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
  public record Baseline(long upTo, BiFunction<Table, Long, byte[]> rows, boolean mayBeReplaced) {
    /** That of the body which was served or withheld, or null. */
    private byte[] bestRow(long handle) {
      byte[] withdrawal = rows.apply(InferenceTables.WITHDRAWALS, handle);
      Mention withheld = withdrawal == null ? null : Withdrawal.fromRow(withdrawal).body();
      return withheld == null
          ? rows.apply(InferenceTables.MENTIONS, handle)
          : RankedBody.rowOf(withheld);
    }
  }

  /** Admits the logged bodies of one id, each after the withdrawals that came before it. */
  private static final class Replay {
    private final IdAdmission admission;
    private final Deque<LoggedBody> withdrawals;

    Replay(Shard rows, long handle, String id, byte[] best, List<LoggedBody> withdrawals) {
      this.admission =
          new IdAdmission(
              new UnresolvedBodies(handle, rows, new Counters()),
              best == null ? null : new RankedBody(best),
              withdrawalIn(rows, handle, id));
      this.withdrawals =
          new ArrayDeque<>(withdrawals.stream().sorted(LoggedBody.BY_NUMBER).toList());
    }

    void admit(LoggedBody logged, Optional<Verdict> verdict) {
      while (!withdrawals.isEmpty()
          && LoggedBody.BY_NUMBER.compare(withdrawals.peek(), logged) < 0) {
        admission.withdraw(Cover.of(withdrawals.pop().body().mention()));
      }
      admission.send(List.of(new RankedBody(logged.body().row(), verdict.orElse(Verdict.OPEN))));
    }

    /** Null if the id has no body. */
    byte[] bestRow() {
      return admission.best() == null ? null : RankedBody.rowOf(admission.best());
    }
  }

  /** Takes all bodies whose ids have this key. A tombstone has only served the numbering. */
  public void admit(long key, List<SentBody> sent) {
    List<SentBody> bodies =
        sent.stream().filter(it -> !Mention.isTombstone(new ByteReader(it.body()))).toList();
    LoggedBody.byId(bodies).forEach((id, log) -> admit(key, id, log));
  }

  /** The best body is left among the mentions. The repair of the record withholds it if need be. */
  private void admit(long key, String id, List<LoggedBody> log) {
    ShardLookup lookup = new ShardLookup(shard, InferenceTables.of(0));
    long handle = lookup.handleOf(id);
    Withdrawal withdrawal = withdrawalIn(shard, handle, id);
    if (withdrawal.body() != null && stored(handle) == null) {
      shard.put(InferenceTables.MENTIONS, handle, RankedBody.rowOf(withdrawal.body()));
    }
    Map<Boolean, List<LoggedBody>> isWithdrawal =
        log.stream().collect(partitioningBy(it -> it.body().mention().isWithdrawal()));
    if (!isWithdrawal.get(false).isEmpty()) {
      admitBodies(key, handle, id, isWithdrawal.get(false), isWithdrawal.get(true), lookup);
    }
    for (LoggedBody one : isWithdrawal.get(true)) {
      withdrawal = withdrawal.and(one.body().mention());
    }
    if (!withdrawal.equals(Withdrawal.none(id))) {
      shard.put(InferenceTables.WITHDRAWALS, handle, withdrawal.with(null).toRow());
    }
  }

  private static Withdrawal withdrawalIn(Shard rows, long handle, String id) {
    return requireNonNullElse(Withdrawal.at(rows, handle), Withdrawal.none(id));
  }

  private void admitBodies(
      long key,
      long handle,
      String id,
      List<LoggedBody> log,
      List<LoggedBody> withdrawals,
      ShardLookup lookup) {
    RankedBody survivor = stored(handle);
    Optional<Baseline> baseline = baselines.apply(handle);
    boolean isMissing = survivor == null || survivor.isSubstitute();
    if (lookup.isErased(handle) || (baseline.isEmpty() && !isMissing)) {
      return;
    }
    byte[] first = baseline.map(it -> it.bestRow(handle)).orElse(null);
    List<Optional<Verdict>> verdicts =
        past.of(handle, log, first == null && survivor != null ? survivor.row() : first);
    boolean isWhole = gaplessUpTo == Long.MAX_VALUE;
    boolean isRepeated =
        isWhole
            && handle == key
            && baseline.filter(it -> it.upTo > 0).isPresent()
            && (survivor != null || first == null)
            && repeat(handle, id, log, withdrawals, verdicts, baseline.get());
    if (!isRepeated) {
      int judged = isMissing ? 0 : countJudged(log, survivor, first, baseline.get());
      resume(handle, id, log, withdrawals, verdicts, judged);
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
      long handle,
      String id,
      List<LoggedBody> log,
      List<LoggedBody> withdrawals,
      List<Optional<Verdict>> verdicts,
      Baseline baseline) {
    ScratchShard scratch = new ScratchShard(shard, baseline.rows);
    RankedBody survivor = stored(handle);
    Replay replay = new Replay(scratch, handle, id, baseline.bestRow(handle), withdrawals);
    boolean hasMetSurvivor = survivor == null || isRowOf(survivor, replay.bestRow());
    for (int at = 0; at < log.size(); at++) {
      if (log.get(at).arrival() > baseline.upTo) {
        replay.admit(log.get(at), verdicts.get(at));
        hasMetSurvivor |= isRowOf(survivor, replay.bestRow());
      }
    }
    byte[] row = replay.bestRow();
    boolean agrees =
        row != null && (baseline.mayBeReplaced ? hasMetSurvivor : isRowOf(survivor, row));
    if (agrees) {
      scratch.put(InferenceTables.MENTIONS, handle, row);
      scratch.commit(BODIES);
    }
    return agrees;
  }

  /** Version 0.4 did not note the number of each command that sent an id, so that is left out. */
  private static boolean isRowOf(RankedBody survivor, byte[] row) {
    return survivor != null
        && row != null
        && survivor.mention().withTicket(0).equals(ShardLookup.mentionOf(row).withTicket(0));
  }

  private void resume(
      long handle,
      String id,
      List<LoggedBody> log,
      List<LoggedBody> withdrawals,
      List<Optional<Verdict>> verdicts,
      int judged) {
    RankedBody survivor = stored(handle);
    byte[] before = survivor == null ? null : survivor.row();
    Replay replay = new Replay(shard, handle, id, before, withdrawals);
    for (int at = 0; at < log.size(); at++) {
      RankedBody body = log.get(at).body();
      if (at >= judged || !couldDisplace(body, survivor)) {
        replay.admit(log.get(at), verdicts.get(at));
      } else if (!body.repeats(survivor)) {
        new UnresolvedBodies(handle, shard, new Counters()).keep(body, survivor);
      }
    }
    if (!Arrays.equals(replay.bestRow(), before)) {
      shard.put(InferenceTables.MENTIONS, handle, replay.bestRow());
    }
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
