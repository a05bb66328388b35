package coref.tools.evaluation;

import java.util.Comparator;

/**
 * A predicted entity that holds several true ones. Averages hide these, and they do the most harm.
 *
 * @param misplaced how many of its mentions are not of its largest true entity
 * @param entity as {@link ClusteringEvaluation#keyOf} has it
 */
public record FalseMerge(long mentions, long trueEntities, long misplaced, long entity) {
  public static final FalseMerge NONE = new FalseMerge(0, 0, 0, 0);

  /** The benchmarks fail if one entity holds more true entities than this. */
  public static final int MAX_TRUE_ENTITIES = 20;

  /** Ties are broken too, so that the worst does not depend on the order of the entities. */
  static final Comparator<FalseMerge> LEAST_FIRST =
      Comparator.comparingLong(FalseMerge::misplaced)
          .thenComparingLong(FalseMerge::mentions)
          .thenComparingLong(FalseMerge::trueEntities)
          .thenComparingLong(FalseMerge::entity);

  /** A crowd of strangers may have fewer misplaced mentions than two large entities in one. */
  static final Comparator<FalseMerge> FEWEST_ENTITIES_FIRST =
      Comparator.comparingLong(FalseMerge::trueEntities).thenComparing(LEAST_FIRST);
}
