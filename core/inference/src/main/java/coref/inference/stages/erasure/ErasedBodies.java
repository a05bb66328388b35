package coref.inference.stages.erasure;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.dataflow.Table;
import coref.inference.context.CounterNames;
import coref.inference.context.InferenceSettings;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ShardLookup;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.function.LongPredicate;

/**
 * Deletes the conflicts and old revisions of erased ids. One id may have any number of them, so a
 * task deletes only so many, and lists the id in {@link InferenceTables#ERASED_WITH_BODIES} for
 * further passes of the same epoch.
 */
public final class ErasedBodies {
  /** How many ids still have bodies. */
  public static final String LEFT = "erased_with_bodies";

  /** With this much for each deletion, they take about a sixth of a task's memory. */
  private static final int BYTES_PER_BODY = 256;

  private static final int MIN_BODIES = 100;

  private final Shard shard;
  private final Counters counters;
  private long room;

  ErasedBodies(Shard shard, Counters counters, InferenceSettings settings) {
    this.shard = shard;
    this.counters = counters;
    this.room = Math.max(MIN_BODIES, settings.taskBytes() / BYTES_PER_BODY);
  }

  /** All that a further pass does. It is repeated while it counts any as {@link #LEFT}. */
  public static Stage deleteMore(InferenceSettings settings) {
    record DeleteErasedBodiesStage(InferenceSettings settings) implements Stage {
      @Override
      public void run(Shard shard, Exchange exchange, Counters counters) {
        LongList handles = new LongArrayList();
        shard.scan(InferenceTables.ERASED_WITH_BODIES, (handle, row) -> handles.add(handle));
        shard.clear(InferenceTables.ERASED_WITH_BODIES);
        handles.forEach(new ErasedBodies(shard, counters, settings)::delete);
      }
    }
    return new DeleteErasedBodiesStage(settings);
  }

  /** Call it once for each erased id. */
  void deleteAllOf(long handle) {
    long[] conflicts = {0};
    forEach(InferenceTables.CONFLICTS, handle, key -> ++conflicts[0] > 0);
    counters.add(CounterNames.CONFLICTS, -conflicts[0]);
    if (shard.get(InferenceTables.WITHDRAWALS, handle) != null) {
      shard.delete(InferenceTables.WITHDRAWALS, handle);
    }
    delete(handle);
  }

  private void delete(long handle) {
    if (!delete(InferenceTables.CONFLICTS, handle) || !delete(InferenceTables.SUPERSEDED, handle)) {
      shard.put(InferenceTables.ERASED_WITH_BODIES, handle, new byte[0]);
      counters.add(LEFT, 1);
    }
  }

  /** Returns whether none is left. */
  private boolean delete(Table table, long handle) {
    LongList keys = new LongArrayList();
    forEach(table, handle, key -> keys.add(key) && keys.size() <= room);
    int deleted = (int) Math.min(keys.size(), room);
    keys.subList(0, deleted).forEach(key -> shard.delete(table, key));
    room -= deleted;
    return deleted == keys.size();
  }

  /** An id's other bodies lie in the bucket of its handle. */
  private void forEach(Table table, long handle, LongPredicate visitor) {
    String id = ShardLookup.idOf(shard.get(InferenceTables.ERASED, handle));
    shard.scan(
        table,
        Sharding.colocatedKey(handle, 0),
        Sharding.colocatedKey(handle, -1),
        (key, body) -> !ShardLookup.idOf(body).equals(id) || visitor.test(key));
  }
}
