package coref.spark;

import coref.dataflow.Packet;
import java.io.Serializable;
import org.apache.spark.SparkConf;

/**
 * The partitions of a stage's shuffle: one for each shard's direct messages, one for each shard's
 * writes, and one for each relay.
 *
 * <p>All-to-all between N shards is N² blocks, and a small block costs as much as a large one. So
 * with many shards they form groups, and a small shuffle goes through a relay task for each pair of
 * groups. A shard then fetches one block for each group: Spark skips the empty ones. A few KB of
 * messages cost less still if they are piggybacked on the task's result, and on the next tasks.
 *
 * @param maxPiggybackBytes a shard that sends no more in all sends it through the driver
 * @param minDirectBytes one that sends at least this much uses no relays
 */
record ShuffleLayout(int shards, RelayGrid grid, long maxPiggybackBytes, long minDirectBytes)
    implements Serializable {
  /** How much of a shard's messages may pass through the driver. */
  static final String MAX_PIGGYBACK = "spark.coref.maxPiggyback";

  /** And how much of all shards' in one stage, since the driver holds it until the epoch ends. */
  private static final long MAX_PIGGYBACK_TOTAL = 4 << 20;

  /** With more shards than this, light messages takes two hops. */
  static final String TWO_HOPS_ABOVE = "spark.coref.twoHopsAbove";

  /**
   * A shuffle uses relays if its mean block, from one shard to another, would be smaller than this.
   */
  static final String MIN_DIRECT_BLOCK = "spark.coref.minDirectBlock";

  /**
   * A relay holds this many shards' messages, or less if that would leave some of the cores
   * without.
   */
  static final String SHARDS_PER_RELAY = "spark.coref.shardsPerRelay";

  enum Delivery {
    PIGGYBACK,
    RELAYED,
    DIRECT
  }

  /** Partitions from {@code first} up to but not including {@code end}. */
  record PartitionRange(int first, int end) implements Serializable {}

  static ShuffleLayout of(int shards, int cores, SparkConf conf) {
    boolean twoHops = shards > conf.getInt(TWO_HOPS_ABOVE, 64);
    RelayGrid grid = new RelayGrid(shards, cores, conf.getInt(SHARDS_PER_RELAY, 4));
    long minDirectBytes = twoHops ? shards * conf.getSizeAsBytes(MIN_DIRECT_BLOCK, "64k") : 0;
    long maxPiggybackBytes =
        Math.min(conf.getSizeAsBytes(MAX_PIGGYBACK, "16k"), MAX_PIGGYBACK_TOTAL / shards);
    return new ShuffleLayout(shards, grid, maxPiggybackBytes, minDirectBytes);
  }

  PartitionRange direct() {
    return new PartitionRange(0, shards);
  }

  PartitionRange writes() {
    return new PartitionRange(shards, 2 * shards);
  }

  PartitionRange relays() {
    return new PartitionRange(2 * shards, 2 * shards + grid.size());
  }

  int partitions() {
    return relays().end();
  }

  Delivery route(long bytesSent) {
    if (bytesSent <= maxPiggybackBytes) {
      return Delivery.PIGGYBACK;
    }
    return bytesSent < minDirectBytes ? Delivery.RELAYED : Delivery.DIRECT;
  }

  int relayPartition(Packet packet) {
    return relays().first() + grid.relayOf(packet);
  }
}
