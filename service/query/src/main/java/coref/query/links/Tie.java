package coref.query.links;

import java.util.SortedSet;
import java.util.TreeSet;

/**
 * All that links one entity to another.
 *
 * @param filings those that name both, and those that state a relation between them
 */
public record Tie(SortedSet<String> filings, SortedSet<StatedRelation> relations) {
  Tie() {
    this(new TreeSet<>(), new TreeSet<>(StatedRelation.ORDER));
  }

  Tie copy() {
    return new Tie(new TreeSet<>(filings), new TreeSet<>(relations));
  }

  void add(StatedRelation relation) {
    relations.add(relation);
    if (relation.doc() != null) {
      filings.add(relation.doc());
    }
  }

  /** Adds what the other entity has seen of the same link. */
  void addReversed(Tie other) {
    filings.addAll(other.filings);
    other.relations.forEach(relation -> relations.add(relation.reversed()));
  }
}
