package coref.inference.rounds;

import coref.inference.rows.Members;
import coref.inference.stage.Mail;
import coref.inference.stage.Shard;
import coref.inference.stage.Tally;
import coref.model.ByteReader;

/**
 * An entity that goes to the owner of a super-entity for one round.
 *
 * @param row the entity, or no bytes if it is the host and stays at home
 * @param key the key of the edge that it follows
 * @param gain of that edge, or 0 if it follows none
 * @param otherKeys the keys of its other edges, which are looked at again in the next round
 */
record Visit(long entity, byte[] row, long key, long gain, long[] otherKeys) {
  void send(long host, Mail mail) {
    mail.send(Channels.VISITS, host)
        .fixed64(host)
        .fixed64(entity)
        .bytes(row)
        .fixed64(key)
        .varint(gain)
        .longs(otherKeys);
  }

  /** Sends it, and counts its mentions as moved if the host is on another shard. */
  void travel(long host, Shard home, Mail mail, Tally tally) {
    send(host, mail);
    if (home.sharding().shardOf(host) != home.index()) {
      tally.add(Counts.MOVED_MENTIONS, Members.readFrom(new ByteReader(row)).size());
    }
  }

  /** By host. */
  static Groups<Visit> receive(Mail mail) {
    Groups<Visit> visits = new Groups<>();
    mail.receive(
        Channels.VISITS,
        in ->
            visits.add(
                in.fixed64(),
                new Visit(in.fixed64(), in.bytes(), in.fixed64(), in.varint(), in.longs())));
    return visits;
  }
}
