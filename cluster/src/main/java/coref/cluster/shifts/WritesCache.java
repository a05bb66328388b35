package coref.cluster.shifts;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import coref.store.epoch.Writes;
import java.util.List;
import java.util.Map;

/**
 * The writes of this epoch's stages, kept in an executor's heap for the stages that follow. They
 * are in the shuffle too, so any may be dropped.
 */
final class WritesCache {
  private final Cache<Block, Writes> cache;

  WritesCache(long maxBytes) {
    cache =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(maxBytes)
            .weigher((Block block, Writes writes) -> writes.bytes().length)
            .build();
  }

  void put(Block block, Writes writes) {
    cache.put(block, writes);
  }

  Map<Block, Writes> present(List<Block> blocks) {
    return cache.getAllPresent(blocks);
  }

  /** Returns how many bytes that frees. */
  long clear() {
    long freed = cache.asMap().values().stream().mapToLong(writes -> writes.bytes().length).sum();
    cache.invalidateAll();
    return freed;
  }
}
