package coref.model.factors;

/**
 * What one value says about being a form of another.
 *
 * @param evidence the information that they have in common, in {@link Value#UNIT}s
 */
public record Link(Relation relation, int evidence) {
  static final Link CONFLICT = new Link(Relation.CONFLICT, 0);
}
