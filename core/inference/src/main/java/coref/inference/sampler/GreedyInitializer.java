package coref.inference.sampler;

import coref.inference.moves.CandidateSampler;
import coref.inference.moves.Move;
import coref.inference.moves.OwnedEntities;
import coref.inference.moves.OwnedEntities.OwnedEntity;
import coref.inference.moves.WorkCounter;
import coref.model.Summary;
import coref.model.comparison.FixedPoint;
import it.unimi.dsi.fastutil.ints.IntList;

/**
 * Greedy sequential initialization: assigns each new mention to the best of the entities that the
 * mentions before it have formed. Most have one clearly best entity, and are never sampled.
 */
record GreedyInitializer(OwnedEntities entities, CandidateSampler candidates, WorkCounter work) {
  /** A destination that wins by less than this may lose once more mentions have been assigned. */
  private static final long MARGIN = 4L * FixedPoint.NAT;

  /** How clearly one destination is the best. */
  enum Confidence {
    /** One is clearly best, and the move to it has been filled in. */
    CLEAR,
    AMBIGUOUS,
    /** No entity so far suits it. */
    NONE
  }

  /** Looks for the best destination of a unit that is alone. */
  Confidence propose(int unit, Move move) {
    Summary summary = entities.entityOf(unit).summary;
    OwnedEntity best = null;
    long most = 0;
    long second = 0;
    for (OwnedEntity place : candidates.precedingCandidates(unit)) {
      work.countProposal(Math.min(summary.size(), place.summary.size()));
      long gain = place.summary.gainAbove(summary, Math.max(0, most - MARGIN));
      second = Math.max(second, Math.min(most, gain));
      if (gain > most) {
        most = gain;
        best = place;
      }
    }
    if (most - second < MARGIN) {
      return best == null ? Confidence.NONE : Confidence.AMBIGUOUS;
    }
    move.set(Move.Kind.MENTION, IntList.of(unit), best, most, 0);
    return Confidence.CLEAR;
  }
}
