package coref.inference.batch;

import coref.dataflow.RowReader;
import coref.dataflow.Sharding;
import coref.dataflow.Table;
import coref.dataflow.codec.ByteReader;
import coref.inference.schema.EntityMembers;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ShardLookup;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.IntFunction;
import java.util.function.ObjLongConsumer;

/** The rows of all shards of one snapshot, for a process that can reach them all. */
public record SnapshotRows(
    Sharding sharding, IntFunction<? extends RowReader> shards, ResolutionState resolution) {

  /** The shard that holds the key. */
  public ShardLookup shardFor(long key) {
    return new ShardLookup(shards.apply(sharding.shardOf(key)), resolution);
  }

  public InferenceTables tables() {
    return InferenceTables.of(resolution.generation());
  }

  /** Gives each of the table's rows with its key, in the order of the keys. */
  public void forEachRow(Table table, ObjLongConsumer<byte[]> consumer) {
    for (int shard = 0; shard < sharding.shards(); shard++) {
      shards
          .apply(shard)
          .scan(
              table,
              (key, row) -> {
                consumer.accept(row, key);
                return true;
              });
    }
  }

  /** Gives the handles of each entity's mentions, and its id. */
  public void forEachEntity(ObjLongConsumer<long[]> consumer) {
    forEachRow(
        tables().entities(),
        (row, entity) -> {
          EntityMembers members = EntityMembers.readFrom(new ByteReader(row));
          LongArrayList handles = new LongArrayList(members.handles());
          for (EntityMembers.MemberPage page : members.pages()) {
            handles.addElements(handles.size(), shardFor(page.id()).page(page.id()));
          }
          consumer.accept(handles.toLongArray(), entity);
        });
  }
}
