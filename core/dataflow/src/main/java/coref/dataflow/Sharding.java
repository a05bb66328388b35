package coref.dataflow;

import java.io.Serializable;

/**
 * Which shard holds a key. A key is a non-negative long whose top 16 bits are its bucket, and a
 * shard is a range of buckets. So a shard can be divided without rewriting a key.
 *
 * @param keyParts over how many keys the name index spreads a word, which may have more names than
 *     one shard can hold. Stored keys depend on it, so it stays when the shards are divided
 */
public record Sharding(int shards, int keyParts) implements Serializable {
  public static final int BUCKETS = 1 << 16;

  /** A key is short if this many of its lowest bits are zero. Files store it in fewer bytes. */
  public static final int SHORT_KEY_ZEROS = 24;

  /** A new service has one key part for each so many shards. */
  public static final int SHARDS_PER_KEY_PART = 512;

  private static final int LOW_BITS = 47;
  private static final long LOW = (1L << LOW_BITS) - 1;

  public Sharding {
    if (shards < 1 || shards > BUCKETS) {
      throw new IllegalArgumentException("shards is " + shards + "; expected 1 to " + BUCKETS);
    }
  }

  /** As for a new service. */
  public Sharding(int shards) {
    this(shards, (shards - 1) / SHARDS_PER_KEY_PART + 1);
  }

  /** Twice as many shards. Shard i becomes 2i, which has its first key, and 2i + 1. */
  public Sharding doubled() {
    return new Sharding(2 * shards, keyParts);
  }

  /** Whether each shard has at least two buckets. */
  public boolean canDouble() {
    return 2 * shards <= BUCKETS;
  }

  /** The key for a hash. */
  public static long key(long hash) {
    return hash & Long.MAX_VALUE;
  }

  /** A key of 39 bits for a hash, for a table in which two hashes may share a row. */
  public static long shortKey(long hash) {
    return key(hash) & -(1L << SHORT_KEY_ZEROS);
  }

  /** The key for a hash, in the bucket of {@code neighbour} and so always on its shard. */
  public static long colocatedKey(long neighbour, long hash) {
    return (neighbour & ~LOW) | (hash & LOW);
  }

  public static int bucketOf(long key) {
    return (int) (key >>> LOW_BITS);
  }

  public int shardOf(long key) {
    if (key < 0) {
      throw new IllegalArgumentException("the key is " + key + "; expected 0 or more");
    }
    return (int) ((key >>> LOW_BITS) * shards / BUCKETS);
  }

  public long firstKey(int shard) {
    return (((long) shard * BUCKETS + shards - 1) / shards) << LOW_BITS;
  }

  public long lastKey(int shard) {
    return shard == shards - 1 ? Long.MAX_VALUE : firstKey(shard + 1) - 1;
  }
}
