package coref.inference.stages.ids;

import coref.dataflow.RowReader;
import coref.dataflow.codec.ByteReader;
import coref.inference.schema.Assignment;
import coref.inference.schema.EntityIds;
import coref.inference.schema.IndexTables;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MentionChange;
import coref.inference.schema.ShardLookup;
import java.util.function.ObjLongConsumer;

/**
 * A mention's way from the id that the last snapshot gave it to another.
 *
 * @param to {@link EntityIds#NONE} if it was erased
 */
record Departure(long from, long to) {
  /** Gives those of a shard's mentions, over all passes of the epoch, each with the handle. */
  static void forEach(ShardLookup shard, ObjLongConsumer<Departure> visitor) {
    RowReader rows = shard.rows();
    rows.scan(
        IndexTables.PREVIOUS_ENTITIES,
        (handle, row) -> visit(new ByteReader(row).varint() - 1, handle, shard, visitor));
    rows.scan(
        InferenceTables.CHANGES,
        (handle, row) ->
            MentionChange.isNew(row)
                || rows.get(IndexTables.PREVIOUS_ENTITIES, handle) != null
                || visit(MentionChange.fromRow(row).before().entity(), handle, shard, visitor));
  }

  /** The id that the last snapshot gave a stored mention, or {@link EntityIds#NONE}. */
  static long origin(ShardLookup shard, long handle) {
    byte[] noted = shard.rows().get(IndexTables.PREVIOUS_ENTITIES, handle);
    if (noted != null) {
      return new ByteReader(noted).varint() - 1;
    }
    byte[] change = shard.rows().get(InferenceTables.CHANGES, handle);
    return Assignment.entityOf(
        change == null ? shard.assignment(handle) : MentionChange.fromRow(change).before());
  }

  private static boolean visit(
      long from, long handle, ShardLookup shard, ObjLongConsumer<Departure> visitor) {
    if (from != EntityIds.NONE) {
      long to = Assignment.entityOf(shard.assignment(handle));
      if (to != from) {
        visitor.accept(new Departure(from, to), handle);
      }
    }
    return true;
  }
}
