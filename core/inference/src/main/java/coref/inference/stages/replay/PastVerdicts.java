package coref.inference.stages.replay;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import coref.dataflow.Counters;
import coref.dataflow.KeyRange;
import coref.dataflow.Shard;
import coref.inference.schema.BucketLog;
import coref.inference.schema.EntityIds;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MentionLog;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.admission.RankedBody;
import coref.inference.stages.admission.SentBody;
import coref.inference.stages.admission.UnresolvedBodies;
import coref.inference.stages.admission.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;

/**
 * Reads from a later snapshot how logged rows were judged. Its {@link MentionLog} says in which
 * epochs an id's body was replaced. Where that is not enough, the row's place among the {@link
 * UnresolvedBodies} may tell. See journal/verdicts-in-a-replay.md.
 *
 * @param shard of the later snapshot. Only its record is read
 * @param otherRuleUpTo today's rule has judged the bodies after this {@link SentBody#epoch}
 * @param loggedSince its {@link MentionLog} has all of every epoch after this one
 * @param epochOf the epoch of a {@link SentBody#epoch}, or 0 if that is not known
 * @param isSalvaged whether a salvage has judged the rows again, so that its conflicts prove
 *     nothing
 */
public record PastVerdicts(
    Shard shard,
    long otherRuleUpTo,
    long loggedSince,
    LongUnaryOperator epochOf,
    boolean isSalvaged) {
  /**
   * Takes all bodies whose ids have one key, and hands each on with its verdict.
   *
   * @param before by handle, the stored row that the first of them met, or null
   * @return an id with a row whose verdict cannot be told, if there is one
   */
  public Optional<String> judge(
      List<SentBody> sent, LongFunction<byte[]> before, Consumer<SentBody> judged) {
    ShardLookup lookup = new ShardLookup(shard, InferenceTables.of(0));
    List<String> unknown = new ArrayList<>();
    LoggedBody.byId(sent)
        .forEach(
            (id, log) -> {
              long handle = lookup.handleOf(id);
              List<Optional<Verdict>> verdicts = of(handle, log, before.apply(handle));
              for (int at = 0; at < log.size(); at++) {
                Verdict verdict = verdicts.get(at).orElse(Verdict.OPEN);
                judged.accept(
                    new SentBody(log.get(at).arrival(), log.get(at).body().row(), verdict));
              }
              if (verdicts.contains(Optional.empty()) && !lookup.isErased(handle)) {
                unknown.add(id);
              }
            });
    return unknown.stream().findFirst();
  }

  /** One for each of an id's bodies. It is empty if it cannot be told. */
  List<Optional<Verdict>> of(long handle, List<LoggedBody> log, byte[] before) {
    RankedBody first = before == null ? log.get(0).body() : new RankedBody(before);
    List<Optional<Verdict>> verdicts = new ArrayList<>();
    IdHistory history = null;
    for (LoggedBody logged : log) {
      // Nothing is judged until a second body comes.
      boolean isOld = logged.arrival() <= otherRuleUpTo;
      if (history == null && isOld && !logged.body().repeats(first)) {
        history = new IdHistory(handle, log);
      }
      if (history == null || !isOld) {
        verdicts.add(Optional.of(Verdict.OPEN));
      } else if (logged.body().mention().guarded()) {
        verdicts.add(history.verdictOn(logged.body(), epochOf.applyAsLong(logged.arrival())));
      } else {
        // Versions up to 0.3.0 took only a table's row for a stranger.
        verdicts.add(Optional.of(Verdict.CORRECTION));
      }
    }
    return verdicts;
  }

  private final class IdHistory {
    private final UnresolvedBodies losers;
    private final Optional<RankedBody> resolved;
    private final Map<Long, List<RankedBody>> bodiesByEpoch;
    private final NavigableSet<Long> replacements = new TreeSet<>();

    /** The epochs that added the id or replaced its body. */
    private final NavigableSet<Long> changes = new TreeSet<>();

    IdHistory(long handle, List<LoggedBody> log) {
      losers = new UnresolvedBodies(handle, shard, new Counters());
      resolved =
          Optional.ofNullable(shard.get(InferenceTables.MENTIONS, handle)).map(RankedBody::new);
      bodiesByEpoch =
          log.stream()
              .collect(
                  groupingBy(
                      it -> epochOf.applyAsLong(it.arrival()),
                      mapping(LoggedBody::body, toList())));
      MentionLog.scan(
          shard,
          new KeyRange(handle, handle),
          0,
          BucketLog.WITHIN_BUCKET,
          entry -> {
            if (entry.replaced()) {
              replacements.add(entry.epoch());
            }
            if (entry.replaced() || entry.was() == EntityIds.NONE) {
              changes.add(entry.epoch());
            }
          });
    }

    Optional<Verdict> verdictOn(RankedBody body, long epoch) {
      boolean isListed = !isSalvaged && losers.isConflict(body);
      if (epoch > loggedSince && !changes.contains(epoch)) {
        return Optional.of(isListed ? Verdict.STRANGER : Verdict.LEFT_OUT);
      }
      boolean isResolved = resolved.filter(body::repeats).isPresent();
      boolean wasKept = isResolved || losers.isSuperseded(body);
      if (replacements.contains(epoch)
          && bodiesByEpoch.get(epoch).stream().allMatch(body::repeats)) {
        // A quarantine counts as a replacement too. And only a tie makes a winner a conflict.
        boolean hasLost = isListed && !wasKept && body.rank() > 0;
        return Optional.of(hasLost ? Verdict.STRANGER : Verdict.CORRECTION);
      }
      if (!isSalvaged
          && isListed != wasKept
          && (isListed || !mayHaveWonLater(body, epoch, isResolved))) {
        return Optional.of(isListed ? Verdict.STRANGER : Verdict.CORRECTION);
      }
      return Optional.empty();
    }

    /** A conflict leaves the list when it is sent again, and then replaces the stored body. */
    private boolean mayHaveWonLater(RankedBody body, long epoch, boolean isResolved) {
      if (isResolved && resolved.orElseThrow().load() == body.load()) {
        return false;
      }
      return epoch < loggedSince || epoch == 0 || replacements.higher(epoch) != null;
    }
  }
}
