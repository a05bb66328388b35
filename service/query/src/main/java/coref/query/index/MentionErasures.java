package coref.query.index;

import coref.dataflow.Counters;
import coref.dataflow.Shard;
import coref.inference.schema.EntityIds;
import coref.inference.schema.IndexTables;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ShardLookup;
import coref.query.index.EntityChange.Kind;
import coref.store.changelog.ChangeLogState;
import java.util.ArrayList;
import java.util.List;

/**
 * Adds the mentions that one pass has erased to the {@link ChangeHistory}, on their own shard.
 * Whoever has copied a mention has to hear of that, also if its entity lives on.
 */
final class MentionErasures {
  private final Shard shard;
  private final long epoch;
  private final List<EntityChange> erased = new ArrayList<>();

  MentionErasures(Shard shard, long epoch) {
    this.shard = shard;
    this.epoch = epoch;
  }

  /** Takes the mention's entity before this pass, which an earlier pass may have changed. */
  void add(long handle, long entityBeforePass) {
    long entity = MultiPassChanges.publishedEntity(shard, handle, entityBeforePass);
    byte[] row = shard.get(InferenceTables.ERASED, handle); // A withdrawn mention has none.
    if (entity != EntityIds.NONE && row != null) {
      String id = ShardLookup.idOf(row);
      erased.add(new EntityChange(epoch, Kind.MENTION_ERASED, entity, 1, List.of(), id));
    }
  }

  /** Those that an earlier pass had withdrawn. They are in no entity. */
  void addWithdrawn() {
    shard.scan(
        InferenceTables.ERASING,
        (handle, mark) -> {
          if (mark.length > 0) {
            String id = ShardLookup.idOf(shard.get(InferenceTables.ERASED, handle));
            long entity = MultiPassChanges.publishedEntity(shard, handle, EntityIds.NONE);
            erased.add(new EntityChange(epoch, Kind.MENTION_ERASED, entity, 1, List.of(), id));
          }
          return true;
        });
  }

  /** Writes them after those of the epoch's earlier passes. */
  void save(Counters counters) {
    if (!erased.isEmpty()) {
      counters.add(ChangeLogState.TOTAL + Kind.MENTION_ERASED.label(), erased.size());
    }
    long key = ChangeHistory.keyOf(shard.sharding(), shard.index(), epoch, Kind.MENTION_ERASED, 0);
    while (!erased.isEmpty() && shard.get(IndexTables.HISTORY, key) != null) {
      key++;
    }
    ChangeHistory.writeRows(shard, key, erased);
  }
}
