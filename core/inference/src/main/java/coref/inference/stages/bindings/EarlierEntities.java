package coref.inference.stages.bindings;

import coref.dataflow.KeyRange;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.codec.ByteReader;
import coref.inference.schema.Assignment;
import coref.inference.schema.BucketLog;
import coref.inference.schema.IndexTables;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MentionChange;
import coref.inference.schema.MentionLog;

/** Where a shard's mentions were in an earlier snapshot, from what the epochs since have noted. */
final class EarlierEntities {
  /**
   * Stands for the epoch under way. The stages' own count of epochs will not do: it differs from
   * the snapshots' after a restore or a rebuild.
   */
  private static final long NOW = BucketLog.WITHIN_BUCKET;

  private EarlierEntities() {}

  /**
   * Gives each change since the epoch, up to this stage. Those of one mention come oldest first, so
   * the first after an epoch says where that snapshot had it.
   */
  static void scan(Shard shard, long since, MentionLog.EntryVisitor visitor) {
    Sharding sharding = shard.sharding();
    KeyRange handles =
        new KeyRange(sharding.firstKey(shard.index()), sharding.lastKey(shard.index()));
    MentionLog.scan(shard, handles, since, NOW, visitor);
    shard.scan(
        IndexTables.PREVIOUS_ENTITIES,
        (handle, row) -> {
          visitor.visit(new MentionLog.Entry(handle, NOW, new ByteReader(row).varint() - 1, false));
          return true;
        });
    shard.scan(
        InferenceTables.CHANGES,
        (handle, row) -> {
          visitor.visit(
              new MentionLog.Entry(
                  handle, NOW, Assignment.entityOf(MentionChange.fromRow(row).before()), false));
          return true;
        });
  }
}
