package coref.inference.stages.bindings;

import coref.dataflow.KeyRange;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.codec.ByteReader;
import coref.inference.schema.Assignment;
import coref.inference.schema.IndexTables;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MentionChange;
import coref.inference.schema.MentionLog;

/** Where a shard's mentions were in an earlier snapshot, from what the epochs since have noted. */
final class EarlierEntities {
  private EarlierEntities() {}

  /**
   * Gives each change since the epoch, up to this stage. Those of one mention come oldest first, so
   * the first after an epoch says where that snapshot had it.
   */
  static void scan(Shard shard, long since, long now, MentionLog.EntryVisitor visitor) {
    Sharding sharding = shard.sharding();
    KeyRange handles =
        new KeyRange(sharding.firstKey(shard.index()), sharding.lastKey(shard.index()));
    if (since < now - 1) {
      MentionLog.scan(shard, handles, since, now - 1, visitor);
    }
    shard.scan(
        IndexTables.PREVIOUS_ENTITIES,
        (handle, row) -> {
          visitor.visit(new MentionLog.Entry(handle, now, new ByteReader(row).varint() - 1, false));
          return true;
        });
    shard.scan(
        InferenceTables.CHANGES,
        (handle, row) -> {
          visitor.visit(
              new MentionLog.Entry(
                  handle, now, Assignment.entityOf(MentionChange.fromRow(row).before()), false));
          return true;
        });
  }
}
