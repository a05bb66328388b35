package coref.inference.stages.admission;

import static coref.inference.schema.InferenceTables.CONFLICTS;
import static coref.inference.schema.InferenceTables.SUPERSEDED;

import coref.inference.schema.ShardLookup;
import coref.model.corrections.PartyComparison;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Lists a superseded body as a conflict too if the next higher revision of its id plainly names
 * another party. Only neighbours are compared, so many small corrections never add up to a
 * conflict. A revision that arrives late has both of its neighbours judged again, so the list does
 * not depend on the order of arrival. See journal/strangers-across-revisions.md.
 */
final class ReplacedParties {
  private final UnresolvedBodies losers;
  private final RankedBody before;
  private final List<RankedBody> arrivals = new ArrayList<>();
  private RankedBody vouching;

  /**
   * Call it before the bodies are ranked.
   *
   * @param before the body that has been resolved so far, or null
   */
  ReplacedParties(UnresolvedBodies losers, RankedBody before, List<RankedBody> sent) {
    this.losers = losers;
    this.before = before;
    // An earlier version has judged these, and it listed no such conflicts.
    if (sent.stream().anyMatch(body -> body.verdict() != Verdict.OPEN)) {
      return;
    }
    for (RankedBody body : sent) {
      if (body.sharesIds() && (vouching == null || body.revision() > vouching.revision())) {
        vouching = body;
      }
      if (isNew(body)) {
        arrivals.add(body);
      }
    }
  }

  private boolean isNew(RankedBody body) {
    return before == null
        || (body.revision() < before.revision()
            ? !losers.isSuperseded(body)
            : !body.repeats(before));
  }

  /** Call it once they are ranked. */
  void list(RankedBody winner) {
    NavigableSet<Long> arrived = new TreeSet<>();
    for (RankedBody body : arrivals) {
      if (body.rank() > 0 && body.revision() < winner.revision()) {
        judge(body, winner, winner); // A load's row is not filed under its revision.
      } else if (body.rank() == 0 || (before != null && before.revision() < body.revision())) {
        RankedBody best = bestOf(body.revision(), winner);
        if (best != null && body.repeats(best)) {
          arrived.add(body.revision());
        }
      }
    }
    if (!arrived.isEmpty()) {
      judgeNeighbours(arrived, winner);
    }
    if (vouching != null && (vouching.revision() != 0 || winner.revision() != 0)) {
      dropVouchedFor();
    }
  }

  private void judgeNeighbours(NavigableSet<Long> arrived, RankedBody winner) {
    NavigableSet<Long> revisions = new TreeSet<>(arrived);
    revisions.add(winner.revision());
    if (before != null) {
      revisions.add(before.revision());
      if (arrived.first() <= before.revision()) {
        losers.forEach(
            SUPERSEDED, winner.id(), row -> revisions.add(ShardLookup.mentionOf(row).revision()));
      }
    }
    Set<Long> lowerOfPairs = new TreeSet<>();
    for (long revision : arrived) {
      lowerOfPairs.add(revision);
      revisions.headSet(revision, false).descendingSet().stream()
          .limit(1)
          .forEach(lowerOfPairs::add);
    }
    lowerOfPairs.remove(winner.revision());
    for (long revision : lowerOfPairs) {
      RankedBody lower = bestOf(revision, winner);
      RankedBody higher = bestOf(revisions.higher(revision), winner);
      if (lower != null && higher != null && !judge(lower, higher, winner)) {
        losers.dropConflict(lower);
      }
    }
  }

  /** Null if the revision has only rows of loads. */
  private RankedBody bestOf(long revision, RankedBody winner) {
    if (revision == winner.revision()) {
      return winner;
    }
    return before != null && before.rank() > 0 && revision == before.revision()
        ? before
        : losers.bestOf(winner.id(), revision);
  }

  /** Returns whether it has listed the lower body. */
  private boolean judge(RankedBody lower, RankedBody higher, RankedBody winner) {
    if (higher.sharesIds() || !PartyComparison.isReplacement(lower.mention(), higher.mention())) {
      return false;
    }
    losers.keepOutdatedConflict(lower, winner, before != null && lower.repeats(before));
    return true;
  }

  /** The sender says that the id means one mention, so its revisions so far were corrections. */
  private void dropVouchedFor() {
    List<RankedBody> listed = new ArrayList<>();
    losers.forEach(CONFLICTS, vouching.id(), row -> listed.add(new RankedBody(row)));
    listed.stream()
        .filter(body -> body.revision() <= vouching.revision() && losers.isSuperseded(body))
        .forEach(losers::dropConflict);
  }
}
