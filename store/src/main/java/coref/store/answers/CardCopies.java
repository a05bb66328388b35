package coref.store.answers;

import coref.inference.stage.Mail;
import coref.inference.stage.Rows;
import coref.inference.stage.Shard;
import coref.inference.stage.Sharding;
import coref.inference.stage.Table;
import coref.model.Mention;

/**
 * Each {@link Card} again, under an {@link Anchor} of the name that it shows. A search that finds
 * the entity has mostly asked that shard already, and then needs no second step.
 *
 * <p>A key is the top of the anchor's and then the entity's id. The few ids that are too long for
 * that go without a copy.
 */
final class CardCopies {
  static final Table TABLE = new Table(41, "copies", Table.Kind.TEXT);

  private static final int COPIES = 35;
  private static final int ANCHOR_BITS = 29;
  private static final long BELOW_ANCHOR = Long.MAX_VALUE >>> ANCHOR_BITS;
  private static final byte[] GONE = {};

  private CardCopies() {}

  /** Either card may be null. */
  static void send(Mail mail, Sharding sharding, long entity, Card old, Card now) {
    if (!fits(entity)) {
      return;
    }
    if (old != null && (now == null || !old.name().equals(now.name()))) {
      mail.post(COPIES, key(anchorOf(old, sharding), entity)).bytes(GONE);
    }
    if (now != null) {
      mail.post(COPIES, key(anchorOf(now, sharding), entity)).bytes(now.toRow());
    }
  }

  /** One sender's messages are read in order, so a copy that stays where it was is put back. */
  static void file(Shard shard, Mail mail) {
    mail.each(
        COPIES,
        (key, in) -> {
          byte[] row = in.bytes();
          if (row.length == 0) {
            shard.delete(TABLE, key);
          } else {
            shard.put(TABLE, key, row);
          }
        });
  }

  /** The card's row, or null. */
  static byte[] get(Rows rows, Anchor anchor, long entity) {
    return fits(entity) ? rows.get(TABLE, key(anchor, entity)) : null;
  }

  /** The word that a name's variants are likeliest to share: a surname, or a firm's first. */
  private static Anchor anchorOf(Card card, Sharding sharding) {
    Spelling shown = card.name();
    SearchName name = SearchName.of(shown.text());
    boolean first = shown.type() == Mention.Type.COMPANY || shown.text().indexOf(',') >= 0;
    return new Anchor(name.outerWord(first), Anchor.partOf(name, sharding));
  }

  private static boolean fits(long entity) {
    return Long.numberOfTrailingZeros(entity) >= ANCHOR_BITS;
  }

  private static long key(Anchor anchor, long entity) {
    return (anchor.key(0) & ~BELOW_ANCHOR) | entity >>> ANCHOR_BITS;
  }
}
