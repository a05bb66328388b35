package coref.inference.rounds;

import coref.inference.stage.Mail;
import coref.model.ByteReader;

/** Tells an entity of candidates, with which it shares a key that so many entities hold. */
record Pair(long key, long holders, long[] candidates) {
  void send(long entity, Mail mail) {
    mail.post(Channels.PAIRS, entity).key(key).varint(holders).keys(candidates);
  }

  static Pair read(ByteReader in) {
    return new Pair(in.key(), in.varint(), in.keys());
  }
}
