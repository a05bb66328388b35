package coref.query.links;

import coref.model.mentions.Relation;
import java.util.Comparator;

/**
 * A relation between two mentions, as the entity of one of them sees it.
 *
 * @param from the id of the mention that owns, directs or the like
 * @param outgoing whether that mention is the entity's own
 * @param doc the filing of the mention that states it, or null
 * @param date that filing's date, or null
 */
public record StatedRelation(
    String kind,
    String from,
    String to,
    boolean outgoing,
    Relation.Terms terms,
    String doc,
    String date) {
  private static final Comparator<String> TEXT = Comparator.nullsFirst(Comparator.naturalOrder());

  /** The newest filing first. */
  static final Comparator<StatedRelation> ORDER =
      Comparator.comparing(StatedRelation::date, TEXT.reversed())
          .thenComparing(StatedRelation::kind)
          .thenComparing(StatedRelation::from)
          .thenComparing(StatedRelation::to)
          .thenComparing(StatedRelation::doc, TEXT)
          .thenComparing(it -> it.terms.toString());

  /** As the entity of the stating mention sees it. */
  public static StatedRelation of(String stating, Relation relation, String doc, String date) {
    return new StatedRelation(
        relation.kind(),
        relation.outgoing() ? stating : relation.other(),
        relation.outgoing() ? relation.other() : stating,
        relation.outgoing(),
        relation.terms(),
        doc,
        date);
  }

  /** As the other entity sees it. */
  StatedRelation reversed() {
    return new StatedRelation(kind, from, to, !outgoing, terms, doc, date);
  }
}
