package coref.inference.stages.admission;

import coref.inference.schema.ShardLookup;
import coref.model.mentions.Mention;
import coref.model.mentions.PartyId;

/**
 * An unnumbered party, as {@link PartyNumbering} receives it. It may also be a plain mention that
 * brings one of the filing's numbers, or the tombstone of a numbered party.
 *
 * @param turn the revision with whose lines it is taken
 */
record SentParty(SentBody sent, PartyId id, Mention body, boolean isPlain, long turn) {
  static SentParty of(SentBody sent, boolean isPlain) {
    Mention body = ShardLookup.mentionOf(sent.body());
    return new SentParty(
        sent, PartyId.parse(body.id()).orElseThrow(), body, isPlain, body.revision());
  }

  SentParty inTurn(long revision) {
    return new SentParty(sent, id, body, isPlain, revision);
  }

  /** Whether it is replayed, and version 0.4.0 has numbered it. */
  boolean isPast() {
    return !isPlain && sent.verdict() != Verdict.OPEN;
  }

  long epoch() {
    return sent.epoch();
  }
}
