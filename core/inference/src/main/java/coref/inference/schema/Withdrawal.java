package coref.inference.schema;

import coref.dataflow.RowReader;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.List;

/**
 * What the withdrawals of one id come to, in any order: its row of {@link
 * InferenceTables#WITHDRAWALS}. The row stays when the mention returns, so that a late retry of a
 * withdrawal is known as one. See journal/withdrawals.md.
 *
 * @param firstKept the revisions below this one are withdrawn, whoever sends them
 * @param ticket of the last withdrawal that a later command undoes, or 0
 * @param revision the id's highest when that withdrawal was first sent
 * @param body the one that would be resolved. Null unless the mention is withdrawn, and has one
 */
public record Withdrawal(String id, long firstKept, long ticket, long revision, Mention body) {
  /** Lower than any revision that is in use. */
  public static final long NO_REVISION = Long.MIN_VALUE;

  /** Withdraws nothing. */
  public static Withdrawal none(String id) {
    return new Withdrawal(id, NO_REVISION, 0, NO_REVISION, null);
  }

  /** Null if the id was never withdrawn. */
  public static Withdrawal at(RowReader rows, long handle) {
    byte[] row = rows.get(InferenceTables.WITHDRAWALS, handle);
    return row == null ? null : fromRow(row);
  }

  /** With one more {@link Mention#withdrawal}. */
  public Withdrawal and(Mention sent) {
    if (sent.ticket() == Mention.LAST_TICKET) {
      return new Withdrawal(id, Math.max(firstKept, sent.revision() + 1), ticket, revision, body);
    }
    // A gateway gives a retry the revision of that moment, which may be a later one.
    boolean counts =
        sent.ticket() > ticket || (sent.ticket() == ticket && sent.revision() < revision);
    return counts ? new Withdrawal(id, firstKept, sent.ticket(), sent.revision(), body) : this;
  }

  /** Whether the mention is withdrawn if this is its best body. */
  public boolean covers(Mention best) {
    return best.revision() < firstKept
        || (isInForceByTicket()
            && best.revision() <= revision
            && Math.max(best.load(), best.ticket()) <= ticket);
  }

  private boolean isInForceByTicket() {
    return revision != NO_REVISION;
  }

  /** The {@link Mention#withdrawal}s that lead to this one. */
  public List<Mention> parts() {
    List<Mention> parts = new ArrayList<>();
    if (firstKept != NO_REVISION) {
      parts.add(Mention.withdrawal(id, firstKept - 1, Mention.LAST_TICKET));
    }
    if (isInForceByTicket()) {
      parts.add(Mention.withdrawal(id, revision, ticket));
    }
    return parts;
  }

  public Withdrawal with(Mention otherBody) {
    return new Withdrawal(id, firstKept, ticket, revision, otherBody);
  }

  public byte[] toRow() {
    ByteWriter out = new ByteWriter().string(id).signed(firstKept).varint(ticket).signed(revision);
    if (body != null) {
      body.writeTo(out);
    }
    return out.toBytes();
  }

  public static Withdrawal fromRow(byte[] row) {
    ByteReader in = new ByteReader(row);
    return new Withdrawal(
        in.string(),
        in.signed(),
        in.varint(),
        in.signed(),
        in.hasMore() ? Mention.readFrom(in) : null);
  }
}
