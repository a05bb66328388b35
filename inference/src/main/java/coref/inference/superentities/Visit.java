package coref.inference.superentities;

import coref.inference.context.Counts;
import coref.inference.dataflow.Mail;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Tally;
import coref.inference.schema.Channels;
import coref.inference.schema.Members;
import coref.model.codec.ByteReader;

/**
 * An entity that goes to the owner of a super-entity for one round.
 *
 * @param entity or the handle of a new mention, whose packed summary is then the row
 * @param row the entity, or no bytes if it is the host and stays at home
 * @param keys those of the edge that it follows
 * @param gain of that edge, or 0 if it follows none
 * @param otherKeys the keys of its other edges, which are looked at again in the next round
 */
public record Visit(long entity, byte[] row, long[] keys, long gain, long[] otherKeys) {
  public void send(long host, Mail mail) {
    mail.post(Channels.VISITS, host).key(entity).bytes(row).keys(keys).varint(gain).keys(otherKeys);
  }

  /** Sends it, and counts its mentions as moved if the host is on another shard. */
  void travel(long host, Shard home, Mail mail, Tally tally) {
    send(host, mail);
    if (home.sharding().shardOf(host) != home.index()) {
      tally.add(Counts.MOVED_MENTIONS, Members.readFrom(new ByteReader(row)).size());
    }
  }

  public static Visit read(ByteReader in) {
    return new Visit(in.key(), in.bytes(), in.keys(), in.varint(), in.keys());
  }

  /** Of a new mention. */
  public Arrival toArrival() {
    return new Arrival(entity, row);
  }

  public boolean stays() {
    return row.length == 0;
  }
}
