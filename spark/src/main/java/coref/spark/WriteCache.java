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
  record Key(long run, int stage) implements Serializable {}

  private record Entry(int stage, int shard) {}

  private static final Map<Entry, SoftReference<byte[]>> ENTRIES = new HashMap<>();
  private static long currentRun;

  private WriteCache() {}

  /** Null if they are not here. */
  static synchronized byte[] get(Key key, int shard) {
    var entry = key.run() == currentRun ? ENTRIES.get(new Entry(key.stage(), shard)) : null;
    return entry == null ? null : entry.get();
  }

  /** Drops the writes of any other run. */
  static synchronized void put(Key key, int shard, byte[] writes) {
    if (key.run() != currentRun) {
      ENTRIES.clear();
      currentRun = key.run();
    }
    ENTRIES.put(new Entry(key.stage(), shard), new SoftReference<>(writes));
  }
}
