package coref.inference.rounds;

import coref.inference.stage.Mail;

/** Tells an entity of a candidate, with which it shares a key that so many entities hold. */
record Pair(long candidate, long key, long holders) {
  void send(long entity, Mail mail) {
    mail.send(Channels.PAIRS, entity)
        .fixed64(entity)
        .fixed64(candidate)
        .fixed64(key)
        .varint(holders);
  }

  /** By the entity that is told. */
  static Groups<Pair> receive(Mail mail) {
    Groups<Pair> pairs = new Groups<>();
    mail.receive(
        Channels.PAIRS,
        in -> pairs.add(in.fixed64(), new Pair(in.fixed64(), in.fixed64(), in.varint())));
    return pairs;
  }
}
