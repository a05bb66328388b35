package coref.inference.stages.rebuild;

import coref.dataflow.Counters;
import coref.dataflow.Shard;
import coref.dataflow.Table;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.LossList;
import coref.inference.schema.ShardLookup;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.Serializable;
import java.util.List;
import java.util.Set;

/**
 * Erases again what the loss of a segment has brought back. A mention that an entity still lists
 * was not erased yet, and is left to the log.
 *
 * @param acknowledged the ids whose erasure is certain
 * @param requested other ids that somebody has asked to erase. The request may have been refused,
 *     or be from before acknowledgements were kept
 * @param allEntitiesSurvive whether a mention that no entity lists was certainly in none
 * @param ordersAreLost whether part of the trail is gone, so that an erasure may have left no proof
 */
public record ErasureRepair(
    Set<String> acknowledged,
    Set<String> requested,
    boolean allEntitiesSurvive,
    boolean ordersAreLost)
    implements Serializable {
  /** Counts the erased mentions whose bodies had come back. */
  public static final String REVIVED = "revived";

  void apply(Shard shard, ShardLookup lookup, LongSet members, LossList lost, Counters counters) {
    for (Set<String> ids : List.of(acknowledged, requested)) {
      for (String id : ids) {
        if (shard.sharding().shardOf(ShardLookup.keyOf(id)) != shard.index()) {
          continue;
        }
        long handle = lookup.handleOf(id);
        if (members.contains(handle) || lookup.isErased(handle)) {
          continue;
        }
        // Without a body, a request that was refused may have been for a mention in the log.
        boolean revived = allEntitiesSurvive && shard.get(InferenceTables.MENTIONS, handle) != null;
        if (revived || acknowledged.contains(id)) {
          markErased(id, shard, lookup);
        } else {
          lost.add("maybe-erased", id);
        }
      }
    }
    LongArrayList erased = new LongArrayList();
    shard.scan(
        InferenceTables.ERASED, (handle, id) -> members.contains(handle) || erased.add(handle));
    for (long handle : erased) {
      if (shard.get(InferenceTables.MENTIONS, handle) != null) {
        shard.delete(InferenceTables.MENTIONS, handle);
        counters.add(REVIVED, 1);
      }
      shard.delete(lookup.tables().assignments(), handle);
      shard.delete(InferenceTables.WITHDRAWALS, handle);
    }
    for (Table table : List.of(InferenceTables.SUPERSEDED, InferenceTables.CONFLICTS)) {
      LongArrayList keys = new LongArrayList();
      shard.scan(
          table,
          (key, body) ->
              !lookup.isErased(lookup.handleOf(ShardLookup.idOf(body))) || keys.add(key));
      keys.forEach(key -> shard.delete(table, key));
    }
  }

  private static void markErased(String id, Shard shard, ShardLookup lookup) {
    shard.put(InferenceTables.ERASED, lookup.handleOf(id), new ByteWriter().string(id).toBytes());
  }
}
