package coref.cluster.spark;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import coref.store.epoch.Writes;
import java.util.function.Supplier;

/**
 * The writes of this epoch's stages, kept in an executor's heap for the stages that follow. They
 * are in the shuffle too, so any may be dropped.
 */
final class WritesCache {
  private record Key(int stage, int shard) {}

  private final Cache<Key, Writes> cache;

  WritesCache(long maxBytes) {
    cache =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(maxBytes)
            .weigher((Key key, Writes writes) -> writes.bytes().length)
            .build();
  }

  /**
   * Keeps a shard's writes.
   *
   * @param stage rises from stage to stage, and goes on rising in the next epoch
   */
  void put(int stage, int shard, Writes writes) {
    cache.put(new Key(stage, shard), writes);
  }

  Writes get(int stage, int shard, Supplier<Writes> fromShuffle) {
    Writes writes = cache.getIfPresent(new Key(stage, shard));
    if (writes == null) {
      writes = fromShuffle.get();
      put(stage, shard, writes);
    }
    return writes;
  }

  /** Returns how many bytes that frees. */
  long dropBefore(int stage) {
    long freed = 0;
    for (var entry : cache.asMap().entrySet()) {
      if (entry.getKey().stage() < stage) {
        cache.invalidate(entry.getKey());
        freed += entry.getValue().bytes().length;
      }
    }
    return freed;
  }
}
