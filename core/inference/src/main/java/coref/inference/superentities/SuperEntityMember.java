package coref.inference.superentities;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.codec.ByteReader;
import coref.inference.context.CounterNames;
import coref.inference.schema.EntityMembers;
import coref.inference.schema.MessageChannels;

/**
 * An entity that goes to the owner of a super-entity for one round.
 *
 * @param entity or the handle of a new mention, whose packed summary is then the row
 * @param row the entity, or no bytes if it is the center and stays at home
 * @param keys those of the edge that it follows
 * @param gain of that edge, or 0 if it follows none
 * @param otherKeys the keys of its other edges, which are looked at again in the next round
 */
public record SuperEntityMember(long entity, byte[] row, long[] keys, long gain, long[] otherKeys) {
  public void send(long center, Exchange exchange) {
    exchange
        .send(MessageChannels.SUPER_ENTITY_MEMBERS, center)
        .key(entity)
        .bytes(row)
        .keys(keys)
        .varint(gain)
        .keys(otherKeys);
  }

  /** Sends it, and counts its mentions as moved if the center is on another shard. */
  void sendAndCount(long center, Shard home, Exchange exchange, Counters counters) {
    send(center, exchange);
    if (home.sharding().shardOf(center) != home.index()) {
      counters.add(CounterNames.MOVED_MENTIONS, EntityMembers.readFrom(new ByteReader(row)).size());
    }
  }

  public static SuperEntityMember read(ByteReader in) {
    return new SuperEntityMember(in.key(), in.bytes(), in.keys(), in.varint(), in.keys());
  }

  /** Of a new mention. */
  public NewMention toNewMention() {
    return new NewMention(entity, row);
  }

  public boolean stays() {
    return row.length == 0;
  }
}
