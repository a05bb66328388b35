package coref.model.factors;

import coref.model.ByteReader;
import coref.model.ByteWriter;

/**
 * What one value says about being a form of another.
 *
 * @param evidence the information that they have in common, in {@link Value#UNIT}s
 */
public record Link(Relation relation, int evidence) {
  static final Link CONFLICT = new Link(Relation.CONFLICT, 0);

  /** Writes a link, or null. */
  static void write(Link link, ByteWriter out) {
    out.varint(
        link == null
            ? 0
            : 1 + link.relation.ordinal() + (long) Relation.ALL.size() * link.evidence);
  }

  static Link read(ByteReader in) {
    int code = in.count() - 1;
    int relations = Relation.ALL.size();
    return code < 0 ? null : new Link(Relation.ALL.get(code % relations), code / relations);
  }
}
