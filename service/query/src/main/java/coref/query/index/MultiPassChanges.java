package coref.query.index;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.Table;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.EntityIds;
import coref.inference.schema.IndexTables;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MentionChange;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ShardLookup;

/**
 * What the last snapshot said of all that an epoch of several passes has touched. Nobody sees the
 * state between two passes, so the {@link ChangeHistory} is written from this, after the last.
 */
final class MultiPassChanges {

  private MultiPassChanges() {}

  static void noteSize(Shard shard, long entity, long size) {
    putIfAbsent(shard, IndexTables.PREVIOUS_SIZES, entity, size);
  }

  /** A mention's entity in the last snapshot, or {@link EntityIds#NONE} if it was not in it. */
  static long publishedEntity(Shard shard, long handle, long entityBeforePass) {
    byte[] noted = shard.get(IndexTables.PREVIOUS_ENTITIES, handle);
    return noted == null ? entityBeforePass : new ByteReader(noted).varint() - 1;
  }

  private static void putIfAbsent(Shard shard, Table table, long key, long number) {
    if (shard.get(table, key) == null) {
      shard.put(table, key, new ByteWriter().varint(number).toBytes());
    }
  }

  /** Notes where the mentions were that this pass has changed. */
  record RecordOriginsStage() implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      shard.scan(
          InferenceTables.CHANGES,
          (handle, row) -> {
            MentionChange change = MentionChange.fromRow(row);
            long entity = change.before() == null ? EntityIds.NONE : change.before().entity();
            putIfAbsent(shard, IndexTables.PREVIOUS_ENTITIES, handle, entity + 1);
            return true;
          });
    }
  }

  /** Tells each entity of the last snapshot where its mentions are now. */
  record SendMentionFlowsStage(ResolutionState resolution) implements Stage {
    @Override
    public Channels channels() {
      return new Channels().sends(ChangeHistory.FLOWS);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      ShardLookup lookup = new ShardLookup(shard, resolution);
      ChangeHistory.MentionFlows flows = new ChangeHistory.MentionFlows();
      shard.scan(
          IndexTables.PREVIOUS_ENTITIES,
          (handle, row) -> {
            long origin = new ByteReader(row).varint() - 1;
            if (origin != EntityIds.NONE && lookup.assignment(handle) != null) {
              flows.add(origin, lookup.assignment(handle).entity());
            }
            return true;
          });
      flows.send(exchange);
    }
  }

  record ForgetOriginsStage() implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      shard.clear(IndexTables.PREVIOUS_ENTITIES);
    }
  }

  /** Writes what all the passes came to. */
  record WriteHistoryStage(long epoch) implements Stage {
    @Override
    public Channels channels() {
      return ChangeHistory.CHANNELS;
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      ChangeHistory history = new ChangeHistory(shard, exchange, epoch);
      shard.scan(
          IndexTables.PREVIOUS_SIZES,
          (entity, row) -> {
            long before = new ByteReader(row).varint();
            long now = new EntityProfile(shard, entity).size();
            if (before > 0 || now > 0) {
              history.record(entity, before, now);
            }
            return true;
          });
      shard.clear(IndexTables.PREVIOUS_SIZES);
      history.save(counters);
    }
  }
}
