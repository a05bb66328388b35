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
 * Finds new mentions their obvious places, one after another, among the entities that those before
 * them have formed. Most have one good place and no other, and so are never sampled.
 */
record GreedyInitializer(OwnedEntities entities, CandidateSampler candidates, WorkCounter work) {
  /** A place that wins by less than this may lose once more mentions have come. */
  private static final long MARGIN = 4L * FixedPoint.NAT;

  /** How clear a part's place is. */
  enum Confidence {
    /** The move to it has been set. */
    CLEAR,
    AMBIGUOUS,
    /** No entity so far suits it. */
    NONE
  }

  /** Looks for the place of a part that stands alone. */
  Confidence propose(int part, Move move) {
    Summary summary = entities.entityOf(part).summary;
    OwnedEntity best = null;
    long most = 0;
    long second = 0;
    for (OwnedEntity place : candidates.precedingCandidates(part)) {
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
    move.set(Move.Kind.MENTION, IntList.of(part), best, most, 0);
    return Confidence.CLEAR;
  }
}
