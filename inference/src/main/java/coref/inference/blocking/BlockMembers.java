package coref.inference.blocking;

import coref.inference.schema.ShardLookup;
import java.util.List;

/**
 * How many entities hold a key, and those of them that the blocking index lists, the largest first.
 */
public record BlockMembers(long count, long[] listed) {
  /** Reads the index at the key's shard. */
  public static BlockMembers of(long key, ShardLookup shard) {
    BlockingIndexRow block =
        BlockingIndexRow.of(shard.rows().get(shard.tables().keys(), key), List.of());
    return new BlockMembers(
        block.size(),
        block.listed().stream().mapToLong(BlockingKeyUpdates.KeyUpdate::entity).toArray());
  }
}
