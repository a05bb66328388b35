package coref.inference.schema;

import coref.dataflow.RowReader;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.Presence.Cover;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.List;

/**
 * An id's row of {@link InferenceTables#WITHDRAWALS}. It stays when the mention returns, so that a
 * late retry of a withdrawal is known as one. See journal/withdrawals.md.
 *
 * @param covers as in {@link Presence}
 * @param body the one that would be resolved. Null unless the mention is withdrawn, and has one
 */
public record Withdrawal(String id, List<Cover> covers, Mention body) {
  /** Lower than any revision that is in use. */
  public static final long NO_REVISION = Long.MIN_VALUE;

  /** In a row, it stands before each cover with a ticket but the last. */
  private static final long FURTHER_COVER = Mention.LAST_TICKET;

  private static final Cover NO_COVER = new Cover(NO_REVISION, 0);

  /** Withdraws nothing. */
  public static Withdrawal none(String id) {
    return new Withdrawal(id, List.of(), null);
  }

  /** Null if the id was never withdrawn. */
  public static Withdrawal at(RowReader rows, long handle) {
    byte[] row = rows.get(InferenceTables.WITHDRAWALS, handle);
    return row == null ? null : fromRow(row);
  }

  /**
   * @param best the id's best body, or null if it has none
   */
  public Presence presenceWith(Mention best) {
    return new Presence(best == null ? 0 : Presence.numberOf(best), covers);
  }

  /** With one more {@link Mention#withdrawal}. */
  public Withdrawal and(Mention sent) {
    return new Withdrawal(id, presenceWith(body).afterWithdrawal(Cover.of(sent)).covers(), body);
  }

  /** The revisions below this one are withdrawn, whoever sends them. */
  public long firstKept() {
    return covers.stream()
        .filter(Cover::isUndoneOnlyByRevision)
        .mapToLong(cover -> cover.revision() + 1)
        .findFirst()
        .orElse(NO_REVISION);
  }

  /** The {@link Mention#withdrawal}s that lead to this one. */
  public List<Mention> parts() {
    return covers.stream()
        .filter(cover -> !cover.isEmpty())
        .map(cover -> Mention.withdrawal(id, cover.revision(), cover.number()))
        .toList();
  }

  public Withdrawal with(Mention otherBody) {
    return new Withdrawal(id, covers, otherBody);
  }

  public byte[] toRow() {
    ByteWriter out = new ByteWriter().string(id).signed(firstKept());
    List<Cover> byTicket = covers.stream().filter(it -> !it.isUndoneOnlyByRevision()).toList();
    for (int at = 0; at < byTicket.size() - 1; at++) {
      write(byTicket.get(at), out.varint(FURTHER_COVER));
    }
    write(byTicket.isEmpty() ? NO_COVER : byTicket.get(byTicket.size() - 1), out);
    if (body != null) {
      body.writeTo(out);
    }
    return out.toBytes();
  }

  private static void write(Cover cover, ByteWriter out) {
    out.varint(cover.number()).signed(cover.revision());
  }

  public static Withdrawal fromRow(byte[] row) {
    ByteReader in = new ByteReader(row);
    String id = in.string();
    long firstKept = in.signed();
    List<Cover> covers = new ArrayList<>();
    long number = in.varint();
    for (; number == FURTHER_COVER; number = in.varint()) {
      long further = in.varint();
      covers.add(new Cover(in.signed(), further));
    }
    covers.add(new Cover(in.signed(), number));
    covers.remove(NO_COVER);
    if (firstKept != NO_REVISION) {
      covers.add(new Cover(firstKept - 1, Mention.LAST_TICKET));
    }
    return new Withdrawal(id, covers, in.hasMore() ? Mention.readFrom(in) : null);
  }
}
