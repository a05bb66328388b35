package coref.inference.stages.admission;

import coref.model.corrections.PartyComparison;
import java.util.List;

/**
 * Chooses the one of an id's bodies that is resolved, and keeps every other in {@link
 * UnresolvedBodies}.
 *
 * <p>The highest revision wins, and within it that of the latest load. Among different bodies that
 * tie, the one whose JSON sorts first, byte by byte, wins. So the winner does not depend on the
 * order of arrival. A body that differs from a stored one only in its load or the layout of its
 * JSON is a repeat.
 *
 * <p>A body that loses to another party is a conflict, whatever its format: {@link
 * ReplacedParties}. And within a revision, a guarded row never wins against another party.
 */
final class BodyRanking {
  private final UnresolvedBodies losers;
  private RankedBody held;
  private boolean isRevised;

  /**
   * @param held the body that has been resolved so far, or null
   * @param sent in {@link RankedBody#ADMISSION_ORDER}
   */
  BodyRanking(UnresolvedBodies losers, RankedBody held, List<RankedBody> sent) {
    this.losers = losers;
    this.held = held;
    ReplacedParties replaced = new ReplacedParties(losers, held, sent);
    sent.forEach(this::rank);
    replaced.list(this.held);
  }

  /** Null if the id has no body. */
  RankedBody winner() {
    return held;
  }

  /** Whether the winner has to be resolved again. */
  boolean isRevised() {
    return isRevised;
  }

  private void rank(RankedBody given) {
    if (held == null) {
      held = given;
      return;
    }
    RankedBody sent = given.inFilingOf(held);
    // Outside loads, the filing without the source's name wins in either order of arrival.
    boolean mayRefile = sent.isOfLaterLoadThan(held) || held.load() == 0;
    if (mayRefile && (sent.qualifies(held) || held.qualifies(sent))) {
      replaceBy(sent);
    } else if (!sent.repeats(held)) {
      rankRival(sent);
    } else if (sent.isOfLaterLoadThan(held)) {
      // Nothing is resolved again, but a delayed request of an earlier load must still lose.
      held =
          RankedBody.of(
              held.mention()
                  .inLoad(sent.load(), sent.mention().guarded(), sent.mention().revisioned()));
    }
  }

  private void rankRival(RankedBody sent) {
    int version = RankedBody.BY_VERSION.compare(sent, held);
    boolean isKeptOut = isKeptOut(sent);
    if (isKeptOut
        ? held.isSubstitute() && !sent.isSubstitute()
        : version == 0 && sent.displacesSubstitute(held) && !losers.hasLost(sent)) {
      losers.restoreConflict(held.row());
      replaceBy(sent);
    } else if (isKeptOut) {
      losers.keepStranger(sent, held);
    } else if (version < 0 || (version == 0 && (held.beats(sent) || losers.hasLost(sent)))) {
      losers.keep(sent, held);
    } else {
      losers.keepDisplaced(held, sent);
      replaceBy(sent);
    }
  }

  private void replaceBy(RankedBody sent) {
    held = sent;
    isRevised = true;
  }

  private boolean isKeptOut(RankedBody sent) {
    // A row replaces a substitute, or a lower revision, whomever it names.
    boolean keepsVerdict = !held.isSubstitute() && sent.revision() <= held.revision();
    return switch (keepsVerdict ? sent.verdict() : Verdict.OPEN) {
      case OPEN -> isKeptOutToday(sent);
      case STRANGER -> true;
      case CORRECTION -> false;
      case LEFT_OUT -> sent.beats(held);
    };
  }

  /** A later load that is not guarded is meant to replace anybody. */
  private boolean isKeptOutToday(RankedBody sent) {
    return sent.mention().guarded()
        && sent.revision() == held.revision()
        && (held.mention().guarded() || held.load() <= sent.load())
        && PartyComparison.areStrangers(sent.mention(), held.mention());
  }
}
