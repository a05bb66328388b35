package coref.store.answers;

import coref.inference.stage.Mail;
import coref.inference.stage.Rows;
import coref.inference.stage.Shard;
import coref.inference.stage.Sharding;
import coref.inference.stage.Table;
import coref.model.ByteReader;
import coref.model.ByteWriter;
import coref.model.Hashes;
import java.util.List;

/** Each card again, under two words of its name, so that most searches end in one step. */
final class CardCopies {
  static final Table TABLE = new Table(41, "copies", Table.Kind.PACKED);

  private static final int COPIES = 35;
  private static final long ENTITY = (1L << 36) - 1;

  private CardCopies() {}

  /** Either card may be null. */
  static void send(Mail mail, Sharding sharding, long entity, Card old, Card now) {
    List<Anchor> anchors = anchorsOf(now, sharding);
    for (Anchor anchor : anchorsOf(old, sharding)) {
      if (!anchors.contains(anchor)) {
        mail.post(COPIES, key(anchor, entity)).bytes(new byte[0]);
      }
    }
    for (Anchor anchor : anchors) {
      mail.post(COPIES, key(anchor, entity)).bytes(new ByteWriter().key(entity).bytes(now.toRow()));
    }
  }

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

  /** The card's row, or no bytes. */
  static byte[] get(Rows rows, Anchor anchor, long entity) {
    byte[] row = rows.get(TABLE, key(anchor, entity));
    ByteReader in = row == null ? null : new ByteReader(row);
    return in != null && in.key() == entity ? in.bytes() : new byte[0];
  }

  private static List<Anchor> anchorsOf(Card card, Sharding sharding) {
    List<Anchor> all =
        card == null ? List.of() : Anchor.of(SearchName.of(card.name().text()), sharding);
    return all.subList(0, Math.min(2, all.size()));
  }

  private static long key(Anchor anchor, long entity) {
    return (anchor.key(0) & ~ENTITY) | (Hashes.of(entity, 0) & ENTITY);
  }
}
