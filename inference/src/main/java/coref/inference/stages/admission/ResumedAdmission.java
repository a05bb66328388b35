package coref.inference.stages.admission;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import coref.dataflow.Counters;
import coref.dataflow.Shard;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.LossList;
import coref.inference.schema.ShardLookup;
import coref.model.corrections.PartyComparison;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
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
 * @param list takes the ids whose winner depends on such a guess, or on such a gap
 */
public record ResumedAdmission(
    Shard shard,
    LongFunction<Optional<Baseline>> baselines,
    LongPredicate isInexact,
    long gaplessUpTo,
    LossList list) {
  /**
   * An id in the last snapshot that has it intact.
   *
   * @param upTo the last {@link SentBody#epoch} that the snapshot has taken
   * @param row null if it has none
   */
  public record Baseline(long upTo, byte[] row) {}

  private record LoggedBody(long arrival, RankedBody body) {
    static final Comparator<LoggedBody> ORDER =
        Comparator.comparingLong(LoggedBody::arrival)
            .thenComparing(LoggedBody::body, RankedBody.ADMISSION_ORDER);
  }

  /** Takes all bodies whose ids have this key. */
  public void admit(long key, List<SentBody> sent) {
    sent.stream()
        .map(it -> new LoggedBody(it.epoch(), new RankedBody(it.body())))
        .sorted(LoggedBody.ORDER)
        .collect(groupingBy(it -> it.body.id(), TreeMap::new, toList()))
        .forEach((id, log) -> resume(key, id, log));
  }

  private void resume(long key, String id, List<LoggedBody> log) {
    ShardLookup lookup = new ShardLookup(shard, InferenceTables.of(0));
    long handle = lookup.handleOf(id);
    if (lookup.isErased(handle)) {
      return;
    }
    RankedBody survivor = stored(handle);
    int judged = survivor == null ? 0 : countJudged(log, survivor, handle);
    Counters ignored = new Counters();
    for (int at = 0; at < log.size(); at++) {
      RankedBody body = log.get(at).body;
      if (at >= judged || !couldDisplace(body, survivor)) {
        AdmitMentionsStage.admitAll(key, List.of(body.row()), shard, lookup, ignored);
      } else if (!body.repeats(survivor)) {
        new UnresolvedBodies(handle, shard, ignored).keep(body, survivor);
      }
    }
    RankedBody winner = stored(handle);
    boolean mayHaveBeenRefused =
        (survivor == null || survivor.isSubstitute())
            && winner.mention().guarded()
            && log.get(0).arrival > gaplessUpTo;
    if (mayHaveBeenRefused) {
      shard.put(InferenceTables.MENTIONS, handle, AdmitMentionsStage.asSubstitute(winner.row()));
      new UnresolvedBodies(handle, shard, ignored).dropConflict(winner);
    }
    boolean isGuessed =
        log.stream().anyMatch(it -> isInexact.test(it.arrival) && competes(it.body, winner));
    // A survivor that may have been replaced is listed already.
    if (survivor == null && (mayHaveBeenRefused || isGuessed)) {
      list.add("maybe-older", id, winner.revision());
    }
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
    int taken = (int) log.stream().filter(it -> it.arrival <= baseline.get().upTo).count();
    byte[] then = baseline.get().row;
    if (then != null && isSame(new RankedBody(then), survivor)) {
      return taken;
    }
    return IntStream.range(taken, log.size())
        .filter(at -> isSame(log.get(at).body, survivor))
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
