package coref.inference.blocking;

import coref.inference.schema.ShardLookup;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * How many entities hold a key, and those of them that the blocking index lists, the largest first.
 */
public record BlockMembers(long count, long[] listed) {
  /** The entities that share most with a query. Every key adds weight, and a rare key more. */
  public static List<Long> nearest(List<BlockMembers> blocks, int most) {
    Map<Long, Double> votes = new LinkedHashMap<>();
    for (BlockMembers block : blocks) {
      for (long entity : block.listed()) {
        votes.merge(entity, 1 / Math.sqrt((double) block.count()), Double::sum);
      }
    }
    return votes.keySet().stream()
        .sorted(Comparator.comparingDouble(entity -> -votes.get(entity)))
        .limit(most)
        .toList();
  }

  /** Reads the index at the key's shard. */
  public static BlockMembers of(long key, ShardLookup shard) {
    BlockingIndexRow block =
        new BlockingIndexRow().read(shard.rows().get(shard.tables().keys(), key));
    long[] listed = new long[block.listed()];
    Arrays.setAll(listed, block::entity);
    return new BlockMembers(block.holders(), listed);
  }
}
