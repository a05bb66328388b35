package coref.inference.superentities;

import coref.dataflow.Channel;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.context.CounterNames;
import coref.inference.schema.EntityMembers;
import coref.inference.updates.SummaryRevision;
import java.util.List;
import java.util.stream.Stream;

/**
 * An entity that goes to the owner of a super-entity for one round.
 *
 * @param row the entity, or no bytes if it is the center and stays at home
 * @param keys those of the edge that it follows
 * @param gain of that edge, or 0 if it follows none
 * @param otherKeys the keys of its other edges, which are looked at again in the next round
 * @param expansion if it stays: its mentions that are first sampled one by one again
 */
public record SuperEntityMember(
    long entity,
    byte[] row,
    long[] keys,
    long gain,
    long[] otherKeys,
    List<SummaryRevision> expansion) {
  public static final Channel<SuperEntityMember> CHANNEL =
      Channel.of("super_entity_members", SuperEntityMember::writeTo, SuperEntityMember::read);

  private void writeTo(ByteWriter out) {
    out.key(entity).bytes(row).keys(keys).varint(gain).keys(otherKeys).varint(expansion.size());
    expansion.forEach(revision -> revision.writeTo(out));
  }

  private static SuperEntityMember read(ByteReader in) {
    return new SuperEntityMember(
        in.key(),
        in.bytes(),
        in.keys(),
        in.varint(),
        in.keys(),
        Stream.generate(() -> SummaryRevision.read(in)).limit(in.count()).toList());
  }

  public void send(long center, Exchange exchange) {
    exchange.send(CHANNEL, center, this);
  }

  /** Sends it, and counts its mentions as moved if the center is on another shard. */
  void sendAndCount(long center, Shard home, Exchange exchange, Counters counters) {
    send(center, exchange);
    if (home.sharding().shardOf(center) != home.index()) {
      counters.add(CounterNames.MOVED_MENTIONS, EntityMembers.readFrom(new ByteReader(row)).size());
    }
  }

  public boolean expands() {
    return !expansion.isEmpty();
  }

  public boolean stays() {
    return row.length == 0;
  }
}
