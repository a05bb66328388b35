package coref.inference.stages.filings;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.ErasedId;
import coref.inference.schema.PartyFingerprint;
import coref.inference.schema.Presence;
import coref.inference.schema.ShardLookup;
import coref.inference.schema.Withdrawal;
import coref.model.mentions.Mention;
import coref.model.mentions.PartyId;
import java.util.Optional;
import java.util.function.BiPredicate;

/**
 * A number that is in use in a filing.
 *
 * @param body the best one, even if it is withdrawn. Null if it is erased
 * @param firstKept as in {@link Withdrawal}
 * @param isWithdrawn whether a request has withdrawn it, or a revision before the pass began
 * @param erased null unless the party is erased
 */
public record PartySlot(
    int number, Mention body, long firstKept, boolean isWithdrawn, ErasedId erased) {

  public static Optional<PartySlot> find(PartyId id, String storedId, ShardLookup lookup) {
    long handle = lookup.handleOf(storedId);
    if (lookup.isErased(handle)) {
      ErasedId erased = ErasedId.at(lookup.rows(), handle);
      return Optional.of(new PartySlot(id.number(), null, Withdrawal.NO_REVISION, false, erased));
    }
    Mention body = lookup.bestBody(handle);
    if (body == null && !lookup.isWithdrawn(handle)) {
      return Optional.empty();
    }
    Withdrawal withdrawal = Withdrawal.at(lookup.rows(), handle);
    long firstKept = withdrawal == null ? Withdrawal.NO_REVISION : withdrawal.firstKept();
    return Optional.of(
        new PartySlot(id.number(), body, firstKept, lookup.isWithdrawn(handle), null));
  }

  /** For one of the {@link NumberNotes} that is not stored yet. */
  public static PartySlot ofNote(PartyId id, Mention note) {
    return new PartySlot(id.number(), null, note.revision() + 1, false, null);
  }

  /** Null unless the party is erased, and its erasure has kept one. */
  PartyFingerprint fingerprint() {
    return erased == null ? null : erased.fingerprint();
  }

  /** Whether it has a body that no revision of the filing has left out. */
  boolean isListed() {
    return body != null && body.revision() >= firstKept;
  }

  PartySlot omittedBy(long revision) {
    return new PartySlot(number, body, revision, isWithdrawn, erased);
  }

  PartySlot withdrawnBy(Mention withdrawal) {
    boolean reaches =
        body == null
            || (body.revision() <= withdrawal.revision()
                && Presence.numberOf(body) <= withdrawal.ticket());
    long kept =
        withdrawal.ticket() == Mention.LAST_TICKET
            ? Math.max(firstKept, withdrawal.revision() + 1)
            : firstKept;
    return new PartySlot(number, body, kept, isWithdrawn || reaches, erased);
  }

  /**
   * Whether a request has withdrawn its body, and this one of a later command brings the id back.
   */
  boolean isReplacedBy(Mention sent) {
    return isWithdrawn
        && isListed()
        && sent.revision() == body.revision()
        && Presence.numberOf(sent) > Presence.numberOf(body);
  }

  /** After a body has been sent to it. */
  PartySlot with(Mention sent, BiPredicate<Mention, Mention> beats) {
    if (erased != null) {
      return new PartySlot(number, null, firstKept, false, erased.named(sent));
    }
    if (body != null && body.revision() > sent.revision()) {
      return this;
    }
    if (body == null || body.revision() < sent.revision()) {
      return new PartySlot(number, sent, firstKept, false, erased);
    }
    boolean wins = !sent.guarded() && !sent.equals(body) && beats.test(sent, body);
    return wins ? new PartySlot(number, sent, firstKept, isWithdrawn, erased) : this;
  }

  public void writeTo(ByteWriter out) {
    out.signed(number).signed(firstKept).bytes(erased == null ? new byte[0] : erased.toRow());
    out.varint(isWithdrawn ? 1 : 0).varint(body == null ? 0 : 1);
    if (body != null) {
      body.writeTo(out);
    }
  }

  public static PartySlot readFrom(ByteReader in) {
    int number = (int) in.signed();
    long firstKept = in.signed();
    byte[] row = in.bytes();
    ErasedId erased = row.length == 0 ? null : ErasedId.fromRow(row);
    boolean isWithdrawn = in.count() == 1;
    return new PartySlot(
        number, in.count() == 0 ? null : Mention.readFrom(in), firstKept, isWithdrawn, erased);
  }
}
