package coref.inference.stages.admission;

import coref.dataflow.Counters;
import coref.dataflow.Shard;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.LossList;
import coref.inference.schema.ShardLookup;
import coref.model.corrections.PartyComparison;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * Admits logged bodies to a record that has lost some of its rows. Whether a table's row is refused
 * depends on the body that it meets, so it must not meet a later one. Each id therefore resumes
 * where its surviving row stood, and no body that came before that can displace it.
 *
 * @param baselines by handle. Empty if no lost file can have replaced its row
 * @param isInexact whether {@link SentBody#epoch} only guesses at the order of arrival
 * @param gaplessUpTo a body with a higher {@link SentBody#epoch} may follow one that the log lacks
 * @param otherRuleUpTo an earlier version may have judged the bodies up to this {@link
 *     SentBody#epoch}
 * @param past what the surviving rows say of those
 * @param list takes the ids whose winner depends on such a guess, gap or judgement
 */
public record ResumedAdmission(
    Shard shard,
    LongFunction<Optional<Baseline>> baselines,
    LongPredicate isInexact,
    long gaplessUpTo,
    long otherRuleUpTo,
    PastVerdicts past,
    LossList list) {
  /**
   * An id in the last snapshot that has it intact.
   *
   * @param upTo the last {@link SentBody#epoch} that the snapshot has taken
   * @param row null if it has none
   */
  public record Baseline(long upTo, byte[] row) {}

  /** Takes all bodies whose ids have this key. */
  public void admit(long key, List<SentBody> sent) {
    LoggedBody.byId(sent).forEach((id, log) -> resume(key, id, log));
  }

  private void resume(long key, String id, List<LoggedBody> log) {
    ShardLookup lookup = new ShardLookup(shard, InferenceTables.of(0));
    long handle = lookup.handleOf(id);
    if (lookup.isErased(handle)) {
      return;
    }
    RankedBody survivor = stored(handle);
    int judged = survivor == null ? 0 : countJudged(log, survivor, handle);
    List<Optional<Verdict>> verdicts = verdicts(handle, log, survivor);
    Counters ignored = new Counters();
    for (int at = 0; at < log.size(); at++) {
      RankedBody body = log.get(at).body();
      if (at >= judged || !couldDisplace(body, survivor)) {
        var sent = new SentBody(0, body.row(), verdicts.get(at).orElse(Verdict.OPEN));
        AdmitMentionsStage.admitSent(key, List.of(sent), shard, lookup, ignored);
      } else if (!body.repeats(survivor)) {
        new UnresolvedBodies(handle, shard, ignored).keep(body, survivor);
      }
    }
    RankedBody winner = stored(handle);
    boolean mayHaveBeenRefused =
        (survivor == null || survivor.isSubstitute())
            && winner.mention().guarded()
            && log.get(0).arrival() > gaplessUpTo;
    if (mayHaveBeenRefused) {
      shard.put(InferenceTables.MENTIONS, handle, AdmitMentionsStage.asSubstitute(winner.row()));
      new UnresolvedBodies(handle, shard, ignored).dropConflict(winner);
    }
    boolean isGuessed =
        verdicts.contains(Optional.empty())
            || log.stream()
                .anyMatch(it -> isInexact.test(it.arrival()) && competes(it.body(), winner));
    // A survivor that may have been replaced is listed already.
    if (survivor == null && (mayHaveBeenRefused || isGuessed)) {
      list.add("maybe-older", id, winner.revision());
    }
  }

  private List<Optional<Verdict>> verdicts(long handle, List<LoggedBody> log, RankedBody first) {
    List<LoggedBody> old = log.stream().filter(it -> it.arrival() <= otherRuleUpTo).toList();
    List<Optional<Verdict>> verdicts =
        new ArrayList<>(
            old.isEmpty() ? List.of() : past.of(handle, old, first == null ? null : first.row()));
    verdicts.addAll(Collections.nCopies(log.size() - old.size(), Optional.of(Verdict.OPEN)));
    return verdicts;
  }

  private RankedBody stored(long handle) {
    byte[] row = shard.get(InferenceTables.MENTIONS, handle);
    return row == null ? null : new RankedBody(row);
  }

  /** How many of the first bodies the survivor is known to have met, or to have come after. */
  private int countJudged(List<LoggedBody> log, RankedBody survivor, long handle) {
    if (survivor.isSubstitute()) {
      return 0;
    }
    Optional<Baseline> baseline = baselines.apply(handle);
    if (baseline.isEmpty()) {
      return log.size();
    }
    int taken = (int) log.stream().filter(it -> it.arrival() <= baseline.get().upTo).count();
    byte[] then = baseline.get().row;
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
