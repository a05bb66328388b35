package coref.inference.stages.admission;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.ErasedId;
import coref.inference.schema.ShardLookup;
import coref.inference.schema.Withdrawal;
import coref.model.mentions.Mention;
import coref.model.mentions.PartyId;
import java.util.Optional;

/**
 * A number that is in use in a filing.
 *
 * @param body the best one, even if it is withdrawn. Null if it is erased
 * @param firstKept as in {@link Withdrawal}
 * @param nameHash of an erased party
 */
record PartySlot(int number, Mention body, long firstKept, int nameHash) {
  static Optional<PartySlot> find(PartyId id, ShardLookup lookup) {
    long handle = lookup.handleOf(id.format());
    if (lookup.isErased(handle)) {
      int nameHash = ErasedId.at(lookup.rows(), handle).nameHash();
      return Optional.of(new PartySlot(id.number(), null, Withdrawal.NO_REVISION, nameHash));
    }
    Mention body = lookup.bestBody(handle);
    if (body == null && !lookup.isWithdrawn(handle)) {
      return Optional.empty();
    }
    Withdrawal withdrawal = Withdrawal.at(lookup.rows(), handle);
    long firstKept = withdrawal == null ? Withdrawal.NO_REVISION : withdrawal.firstKept();
    return Optional.of(new PartySlot(id.number(), body, firstKept, PartyId.UNKNOWN_NAME));
  }

  /** Whether it has a body that no revision of the filing has left out. */
  boolean isListed() {
    return body != null && body.revision() >= firstKept;
  }

  PartySlot omittedBy(long revision) {
    return new PartySlot(number, body, revision, nameHash);
  }

  /** After a body has been sent to it. */
  PartySlot with(Mention sent) {
    return body == null || body.revision() >= sent.revision()
        ? this
        : new PartySlot(number, sent, firstKept, nameHash);
  }

  void writeTo(ByteWriter out) {
    out.varint(number).signed(firstKept).signed(nameHash).varint(body == null ? 0 : 1);
    if (body != null) {
      body.writeTo(out);
    }
  }

  static PartySlot readFrom(ByteReader in) {
    int number = in.count();
    long firstKept = in.signed();
    int nameHash = (int) in.signed();
    return new PartySlot(
        number, in.count() == 0 ? null : Mention.readFrom(in), firstKept, nameHash);
  }
}
