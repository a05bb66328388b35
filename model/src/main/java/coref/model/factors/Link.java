package coref.model.factors;

import coref.model.ByteReader;
import coref.model.ByteWriter;

/**
 * What one value says about being a form of another.
 *
 * @param evidence the information that they have in common, in {@link Value#UNIT}s
 * @param inherited the worst relation on the way from the other value to the commonest one
 */
public record Link(Relation relation, int evidence, Relation inherited) {
  static final Link CONFLICT = new Link(Relation.CONFLICT, 0);

  Link(Relation relation, int evidence) {
    this(relation, evidence, Relation.PART);
  }

  /** This link, to a value that has the given link itself, or null. */
  Link after(Link next) {
    return next == null || !next.worst().isRivalry()
        ? this
        : new Link(relation, evidence, next.worst());
  }

  /** Whether a link, which may be null, leads to the commonest value by way of a rivalry. */
  static boolean dissents(Link link) {
    return link != null && link.worst().isRivalry();
  }

  Relation worst() {
    return relation.worse(inherited);
  }

  /** Writes a link, or null. */
  static void write(Link link, ByteWriter out) {
    out.varint(
        link == null
            ? 0
            : 1 + (link.relation.ordinal() | link.inherited.ordinal() << 3 | link.evidence << 6));
  }

  static Link read(ByteReader in) {
    int code = in.count() - 1;

    return code < 0
        ? null
        : new Link(Relation.ALL.get(code & 7), code >> 6, Relation.ALL.get(code >> 3 & 7));
  }
}
