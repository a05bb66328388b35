package coref.inference.stages.decisions;

import coref.dataflow.Counters;
import coref.dataflow.RowReader;
import coref.dataflow.Shard;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.InferenceTables;
import coref.model.factors.ConstraintFactor;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** The constraints in each mention's summary, kept at the mention's shard. */
public final class MentionConstraints {

  private static final long[] NONE = {};

  private MentionConstraints() {}

  public static long[] current(RowReader rows, long handle) {
    byte[] row = rows.get(InferenceTables.CONSTRAINTS, handle);
    return row == null ? NONE : new ByteReader(row).longs();
  }

  /**
   * The constraints that the mention had when this epoch began, or null if it has left them alone.
   */
  public static long[] previous(RowReader rows, long handle) {
    byte[] row = rows.get(InferenceTables.PREVIOUS_CONSTRAINTS, handle);
    return row == null ? null : new ByteReader(row).longs();
  }

  /**
   * Its ends of decisions on entities. Its summary lacks them while it is {@linkplain #release
   * released}.
   */
  public static long[] bindings(RowReader rows, long handle) {
    byte[] row = rows.get(InferenceTables.BINDINGS, handle);
    return row == null ? NONE : new ByteReader(row).longs();
  }

  public static void putBindings(Shard shard, long handle, long[] ends) {
    if (ends.length == 0) {
      shard.delete(InferenceTables.BINDINGS, handle);
    } else {
      shard.put(InferenceTables.BINDINGS, handle, new ByteWriter().longs(ends).toBytes());
    }
  }

  /**
   * Sets them without a note of the change. The caller sees to the summaries of both generations.
   */
  public static void put(Shard shard, long handle, long[] constraints) {
    shard.put(InferenceTables.CONSTRAINTS, handle, new ByteWriter().longs(constraints).toBytes());
  }

  /** Returns the constraints that these replace. */
  public static long[] replace(Shard shard, long handle, long[] constraints) {
    long[] old = current(shard, handle);
    if (shard.get(InferenceTables.PREVIOUS_CONSTRAINTS, handle) == null) {
      shard.put(
          InferenceTables.PREVIOUS_CONSTRAINTS, handle, new ByteWriter().longs(old).toBytes());
    }
    put(shard, handle, constraints);
    return old;
  }

  /**
   * Removes a revised mention's constraints until its decisions are rechecked, and returns them.
   * The mention starts alone, so its must-links are broken, and the reward for mending one could
   * pay for a move that breaks another.
   */
  public static long[] release(Shard shard, long handle, Counters counters) {
    if (shard.get(InferenceTables.CONSTRAINTS, handle) == null) {
      return NONE;
    }
    counters.add(DecisionStages.RELEASED, 1);
    replace(shard, handle, NONE);
    return previous(shard, handle);
  }

  /** Replaces the constraints of all of the shard's mentions, in a rebuild. */
  static void replaceAll(Shard shard, Long2ObjectMap<LongArrayList> constraints) {
    shard.clear(InferenceTables.CONSTRAINTS);
    constraints.forEach((handle, ends) -> put(shard, handle, ends.toLongArray()));
    shard.scan(
        InferenceTables.BINDINGS,
        (handle, row) -> {
          put(
              shard,
              handle,
              ConstraintFactor.withBindings(current(shard, handle), new ByteReader(row).longs()));
          return true;
        });
  }
}
