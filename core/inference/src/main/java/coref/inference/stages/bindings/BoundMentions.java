package coref.inference.stages.bindings;

import coref.dataflow.RowReader;
import coref.dataflow.Shard;
import coref.dataflow.codec.ByteReader;
import coref.inference.schema.InferenceTables;
import coref.inference.stages.decisions.MentionConstraints;
import coref.model.factors.Bindings;
import coref.model.factors.ConstraintFactor;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.function.LongPredicate;

/**
 * Finds a shard's mentions that some decisions bind. It reads the shard's bindings, and no others
 * of its rows.
 */
final class BoundMentions {
  private BoundMentions() {}

  /** Gives each end of one of the decisions with these numbers, after the handle that has it. */
  static void forEach(RowReader rows, LongPredicate decisions, Visitor visitor) {
    rows.scan(
        InferenceTables.BINDINGS,
        (handle, row) -> {
          for (long end : new ByteReader(row).longs()) {
            if (decisions.test(Bindings.decisionOf(end))) {
              visitor.visit(handle, end);
            }
          }
          return true;
        });
  }

  /** Their handles, ascending. */
  static LongList of(RowReader rows, LongPredicate decisions) {
    LongArrayList handles = new LongArrayList();
    forEach(
        rows,
        decisions,
        (handle, end) -> {
          if (handles.isEmpty() || handles.topLong() != handle) {
            handles.add(handle);
          }
        });
    return handles;
  }

  /** Takes the ends of these decisions from a mention, and returns those that are left. */
  static long[] unbind(Shard shard, long handle, LongSet decisions) {
    long[] ends = MentionConstraints.bindings(shard, handle);
    long[] left =
        Arrays.stream(ends).filter(end -> !decisions.contains(Bindings.decisionOf(end))).toArray();
    if (left.length < ends.length) {
      MentionConstraints.putBindings(shard, handle, left);
    }
    return left;
  }

  /** Whether a decision names the mention that has these constraints, or sets it apart. */
  static boolean isNamed(long[] constraints) {
    return ConstraintFactor.pairEnds(constraints).length > 0
        || Arrays.stream(ConstraintFactor.bindingsIn(constraints)).anyMatch(Bindings::isSetApart);
  }

  interface Visitor {
    void visit(long handle, long end);
  }
}
