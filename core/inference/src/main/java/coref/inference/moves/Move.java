package coref.inference.moves;

import coref.inference.moves.OwnedEntities.OwnedEntity;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;

/**
 * A proposal: some units of one entity go to another entity, or to a new one. One object serves for
 * all the proposals of a search.
 */
public final class Move {
  /** Which proposer made it. */
  public enum Kind {
    MENTION,
    SUB_ENTITY,
    MERGE,
    SPLIT
  }

  public final IntArrayList units = new IntArrayList();
  public Kind kind;

  /** Null for a new entity. */
  public OwnedEntity target;

  /** The exact change in the score. */
  public long delta;

  /** The Hastings ratio: ln q(reverse) - ln q(forward). It has no meaning at zero temperature. */
  public double logProposalRatio;

  public void set(
      Kind kind, IntList parts, OwnedEntity target, long delta, double logProposalRatio) {
    this.kind = kind;
    this.units.clear();
    this.units.addAll(parts);
    this.target = target;
    this.delta = delta;
    this.logProposalRatio = logProposalRatio;
  }
}
