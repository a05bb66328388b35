package coref.spark;

import java.io.Serializable;
import java.lang.ref.SoftReference;
import java.util.HashMap;
import java.util.Map;

/**
 * The writes of the current epoch's stages, as this executor has made or fetched them. Spark's own
 * cache costs two round trips to the driver for each block, which was half of a task's messages.
 * All writes are in the shuffle too, so an entry may be lost at any time.
 */
final class WriteCache {
  /**
   * @param run a random name for one {@link SparkWorkers}
   */
  record StageKey(long run, int stage) implements Serializable {}

  private record ShardKey(int stage, int shard) {}

  private static final Map<ShardKey, SoftReference<byte[]>> ENTRIES = new HashMap<>();
  private static long currentRun;

  private WriteCache() {}

  /** Null if they are not here. */
  static synchronized byte[] get(StageKey key, int shard) {
    var entry = key.run() == currentRun ? ENTRIES.get(new ShardKey(key.stage(), shard)) : null;
    return entry == null ? null : entry.get();
  }

  /** Drops the writes of any other run. */
  static synchronized void put(StageKey key, int shard, byte[] writes) {
    if (key.run() != currentRun) {
      ENTRIES.clear();
      currentRun = key.run();
    }
    ENTRIES.put(new ShardKey(key.stage(), shard), new SoftReference<>(writes));
  }
}
