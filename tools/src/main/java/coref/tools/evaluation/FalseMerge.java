package coref.tools.evaluation;

/**
 * A predicted entity that holds several true ones. Averages hide these, and they do the most harm.
 *
 * @param misplaced how many of its mentions are not of its largest true entity
 */
public record FalseMerge(long mentions, long trueEntities, long misplaced) {
  public static final FalseMerge NONE = new FalseMerge(0, 0, 0);
}
