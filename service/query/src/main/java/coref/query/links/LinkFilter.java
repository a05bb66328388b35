package coref.query.links;

import coref.model.mentions.Relation;
import coref.model.text.DateRange;

/**
 * Which ties count. With a kind, a direction or a date on which they hold, only relations do.
 *
 * @param kind null for any
 * @param direction as seen from the entity whose ties are read, or null for both
 * @param on a relation has to hold on one of these days, as far as its own dates tell
 * @param filed for the date of the entity's own mention in a filing, or of the mention that states
 *     a relation
 */
public record LinkFilter(String kind, Direction direction, DateRange on, DateRange filed) {
  public static final LinkFilter NONE =
      new LinkFilter(null, null, DateRange.ALWAYS, DateRange.ALWAYS);

  /** An owner's relation goes out, and comes in at the company. */
  public enum Direction {
    IN,
    OUT
  }

  public static LinkFilter ofOwners(DateRange on) {
    return new LinkFilter(Relation.OWNS, Direction.IN, on, DateRange.ALWAYS);
  }

  boolean wantsFilings() {
    return kind == null && direction == null && !on.isBounded();
  }

  boolean accepts(StatedRelation relation) {
    Relation.Terms terms = relation.terms();
    return acceptsOnSomeDay(relation) && on.overlaps(new DateRange(terms.start(), terms.end()));
  }

  boolean acceptsOnSomeDay(StatedRelation relation) {
    return (kind == null || kind.equals(relation.kind()))
        && (direction == null || relation.outgoing() == (direction == Direction.OUT))
        && filed.overlaps(relation.date());
  }
}
