package coref.tools.evaluation;

import java.util.Comparator;

/**
 * A predicted entity that holds several true ones. Averages hide these, and they do the most harm.
 *
 * @param misplaced how many of its mentions are not of its largest true entity
 */
public record FalseMerge(long mentions, long trueEntities, long misplaced) {
  public static final FalseMerge NONE = new FalseMerge(0, 0, 0);

  /** Ties are broken too, so that the worst does not depend on the order of the entities. */
  static final Comparator<FalseMerge> LEAST_FIRST =
      Comparator.comparingLong(FalseMerge::misplaced)
          .thenComparingLong(FalseMerge::mentions)
          .thenComparingLong(FalseMerge::trueEntities);
}
