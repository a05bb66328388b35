package coref.batch.registers;

import coref.model.mentions.Relation;

/** A relation, as the record with the id {@code holder} would state it. */
public record Edge(String holder, Relation relation) {
  /** The same, as its other end would state it. */
  public Edge reversed() {
    return new Edge(relation.other(), relation.reversed(holder));
  }

  boolean hasBothEnds() {
    return !holder.isBlank() && !relation.other().isBlank();
  }
}
