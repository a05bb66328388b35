package coref.inference.stages.filings;

import coref.inference.schema.ShardLookup;
import coref.model.mentions.Mention;
import coref.model.mentions.PartyId;

/**
 * An unnumbered party, as the numbering receives it. It may also be a plain mention or a withdrawal
 * with one of the filing's numbers, or the tombstone of a numbered party.
 *
 * @param epoch that first took it if it is replayed, and otherwise 0
 * @param isPast whether it is replayed, and version 0.4.0 has numbered it
 * @param turn the revision with whose lines it is taken
 */
@SuppressWarnings("ArrayRecordComponent") // Parties are never compared for equality.
public record SentParty(
    long epoch, byte[] row, PartyId id, Mention body, boolean isPlain, boolean isPast, long turn) {
  public static SentParty of(long epoch, byte[] row, boolean isPlain, boolean isPast) {
    Mention body = ShardLookup.mentionOf(row);
    PartyId id = PartyId.parse(body.id()).orElseThrow();
    return new SentParty(epoch, row, id, body, isPlain, isPast, body.revision());
  }

  SentParty inTurn(long revision) {
    return new SentParty(epoch, row, id, body, isPlain, isPast, revision);
  }
}
