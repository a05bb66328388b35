package coref.inference.sampler;

import coref.inference.sampler.OwnedEntities.Entity;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;

/**
 * A proposal: some parts of one entity go to another entity, or to a new one. One object serves for
 * all the proposals of a search.
 */
final class Move {
  /** Which proposer made it. */
  enum Kind {
    MENTION,
    SUB_ENTITY,
    MERGE,
    SPLIT
  }

  final IntArrayList parts = new IntArrayList();
  Kind kind;

  /** Null for a new entity. */
  Entity target;

  /** The exact change in the score. */
  long delta;

  /** ln q(back) - ln q(forth). It has no meaning at zero temperature. */
  double logProposalRatio;

  void set(Kind kind, IntList parts, Entity target, long delta, double logProposalRatio) {
    this.kind = kind;
    this.parts.clear();
    this.parts.addAll(parts);
    this.target = target;
    this.delta = delta;
    this.logProposalRatio = logProposalRatio;
  }
}
