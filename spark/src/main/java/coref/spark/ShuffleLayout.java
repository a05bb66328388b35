package coref.spark;

import coref.inference.stage.Packet;
import java.io.Serializable;
import org.apache.spark.SparkConf;

/**
 * The partitions of a stage's shuffle: one for each shard's direct mail, one for each shard's
 * writes, one for each relay, and a last one that stays empty.
 *
 * <p>All-to-all between N shards is N² blocks, and a small block costs as much as a large one. So
 * with many shards they form groups, and light mail goes through a relay task for each pair of
 * groups. A shard then fetches one block for each group: Spark skips the empty ones.
 *
 * @param minDirectBytes a shard that sends at least so much in all does without relays
 */
record ShuffleLayout(int shards, int groups, long minDirectBytes) implements Serializable {
  /** With more shards than this, light mail takes two hops. */
  static final String TWO_HOPS_ABOVE = "spark.coref.twoHopsAbove";

  /** Mail is light if its mean block, from one shard to another, would be smaller than this. */
  static final String MIN_DIRECT_BLOCK = "spark.coref.minDirectBlock";

  /** A relay is a task, which costs the driver as much as any other. */
  static final String SHARDS_PER_RELAY = "spark.coref.shardsPerRelay";

  /** Partitions from {@code first} up to but not including {@code end}. */
  record Range(int first, int end) implements Serializable {}

  static ShuffleLayout of(int shards, SparkConf conf) {
    boolean twoHops = shards > conf.getInt(TWO_HOPS_ABOVE, 64);
    int relays = Math.max(1, shards / conf.getInt(SHARDS_PER_RELAY, 4));
    long minDirectBytes = twoHops ? shards * conf.getSizeAsBytes(MIN_DIRECT_BLOCK, "64k") : 0;
    return new ShuffleLayout(shards, (int) Math.sqrt(relays), minDirectBytes);
  }

  Range direct() {
    return new Range(0, shards);
  }

  Range writes() {
    return new Range(shards, 2 * shards);
  }

  Range relays() {
    return new Range(2 * shards, 2 * shards + groups * groups);
  }

  int emptyPartition() {
    return relays().end();
  }

  int partitions() {
    return emptyPartition() + 1;
  }

  boolean isRelayed(long bytesSent) {
    return bytesSent < minDirectBytes;
  }

  int relayPartition(Packet packet) {
    return relays().first() + group(packet.from()) * groups + group(packet.to());
  }

  private int group(int shard) {
    return shard * groups / shards;
  }
}
