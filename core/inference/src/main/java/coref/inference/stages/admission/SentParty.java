package coref.inference.stages.admission;

import coref.inference.schema.ShardLookup;
import coref.model.mentions.Mention;
import coref.model.mentions.PartyId;

/**
 * An unnumbered party, as {@link PartyNumbering} receives it. It may also be a plain mention that
 * brings one of the filing's numbers, or in a replay the tombstone of a numbered party.
 */
record SentParty(SentBody sent, PartyId id, Mention body, boolean isPlain) {
  static SentParty of(SentBody sent, boolean isPlain) {
    Mention body = ShardLookup.mentionOf(sent.body());
    return new SentParty(sent, PartyId.parse(body.id()).orElseThrow(), body, isPlain);
  }

  long epoch() {
    return sent.epoch();
  }
}
