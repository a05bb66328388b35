package coref.query.index;

import coref.dataflow.Channel;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.IndexTables;
import coref.query.index.EntityChange.Kind;
import java.util.BitSet;
import java.util.Optional;

/**
 * Which shards have changes of each kind in one epoch's {@link ChangeHistory}, so that the feed
 * asks only those. It is one row of that table. Without it, as for the epochs of earlier releases,
 * the feed asks them all.
 *
 * <pre>
 * row = shards(varint) (a bit for each shard, for each kind)
 * </pre>
 */
public record ChangeDirectory(BitSet lists) {
  /** With fewer shards, asking them all fits one page of the feed several times over. */
  private static final int MIN_SHARDS = 65;

  /** The bit of a list that has changes. */
  private static final Channel<Integer> LISTS =
      Channel.of("change_lists", (bit, out) -> out.varint(bit), ByteReader::count);

  public static boolean isKept(Sharding sharding) {
    return sharding.shards() >= MIN_SHARDS;
  }

  /** The shards take turns. */
  public static long keyOf(Sharding sharding, long epoch) {
    int shard = (int) (epoch % sharding.shards());
    return sharding.firstKey(shard) + ChangeHistory.DIRECTORY_ROWS + epoch;
  }

  /** Empty if the row is, or if it is of another number of shards. */
  public static Optional<ChangeDirectory> fromRow(Sharding sharding, byte[] row) {
    ByteReader in = new ByteReader(row);
    return in.hasMore() && in.count() == sharding.shards()
        ? Optional.of(new ChangeDirectory(BitSet.valueOf(in.bytes())))
        : Optional.empty();
  }

  public boolean has(Sharding sharding, Kind kind, int shard) {
    return lists.get(bitOf(sharding, kind, shard));
  }

  private static int bitOf(Sharding sharding, Kind kind, int shard) {
    return kind.code() * sharding.shards() + shard;
  }

  /** Reports the lists that the epoch has left on the shard, in whichever pass. */
  record ReportListsStage(long epoch) implements Stage {
    @Override
    public Channels channels() {
      return new Channels().sends(LISTS);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      Sharding sharding = shard.sharding();
      for (Kind kind : EntityChange.KINDS) {
        long firstRow = ChangeHistory.keyOf(sharding, shard.index(), epoch, kind, 0);
        if (shard.get(IndexTables.HISTORY, firstRow) != null) {
          exchange.send(LISTS, keyOf(sharding, epoch), bitOf(sharding, kind, shard.index()));
        }
      }
    }
  }

  /** An epoch without changes has a row too. */
  record WriteDirectoryStage(long epoch) implements Stage {
    @Override
    public Channels channels() {
      return new Channels().reads(LISTS);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      long key = keyOf(shard.sharding(), epoch);
      if (shard.sharding().shardOf(key) == shard.index()) {
        BitSet lists = new BitSet();
        exchange.forEach(LISTS, (same, bit) -> lists.set(bit));
        ByteWriter row = new ByteWriter().varint(shard.sharding().shards());
        shard.put(IndexTables.HISTORY, key, row.bytes(lists.toByteArray()).toBytes());
      }
    }
  }
}
