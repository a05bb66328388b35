package coref.inference.stages.attach;

import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.InferenceTables;
import coref.inference.subentities.MoveUnit;
import coref.inference.superentities.NewMention;
import coref.model.Summary;
import java.util.List;

/**
 * A new mention while it waits for the blocking index: a row of {@link
 * InferenceTables#PENDING_MENTIONS}. The row's key, or <i>ticket</i>, is shorter than a handle, and
 * is the address of the answers.
 *
 * @param home where it goes unless an old entity stands out
 * @param keys those that it has looked up
 */
record PendingMention(long handle, long home, long[] keys, byte[] summary) {
  /** What a mention asks the blocking index. */
  record Query(long[] keys, int signature) {
    private static final long[] NO_KEYS = {};

    /** A short form waits for the rounds, when its document's fuller name has a place. */
    static Query of(long handle, Summary summary) {
      return new Query(
          summary.followsDocument() ? NO_KEYS : MoveUnit.newMention(handle, summary).keys(),
          summary.signature());
    }
  }

  /** Stores each mention, and sends its query unless its name is hot. */
  static void storeAll(
      List<NewMention> mentions,
      List<Query> queries,
      HomeShards homes,
      Shard shard,
      Exchange exchange) {
    long first = shard.sharding().firstKey(shard.index());
    for (int i = 0; i < mentions.size(); i++) {
      long ticket = first + ((long) i << Sharding.SHORT_KEY_ZEROS);
      NewMention mention = mentions.get(i);
      long[] keys = homes.isHot(i) ? Query.NO_KEYS : queries.get(i).keys;
      shard.put(
          InferenceTables.PENDING_MENTIONS,
          ticket,
          new PendingMention(mention.handle(), homes.of(i), keys, mention.summary()).toRow());
      for (int place = 0; place < keys.length; place++) {
        exchange.send(
            LookUpKeysStage.Lookup.CHANNEL,
            keys[place],
            new LookUpKeysStage.Lookup(ticket, place, queries.get(i).signature));
      }
    }
  }

  static PendingMention of(byte[] row) {
    ByteReader in = new ByteReader(row);
    return new PendingMention(in.fixed64(), in.fixed64(), in.keys(), in.bytes());
  }

  private byte[] toRow() {
    return new ByteWriter(summary.length + Long.BYTES * (keys.length + 4))
        .fixed64(handle)
        .fixed64(home)
        .keys(keys)
        .bytes(summary)
        .toBytes();
  }
}
