package coref.inference.stages.decisions;

import coref.inference.dataflow.RowReader;
import coref.inference.dataflow.Sharding;
import coref.inference.dataflow.Table;
import coref.inference.dataflow.Table.Kind;
import coref.model.codec.ByteReader;
import coref.model.codec.Hashes;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Reads the decisions. People make them, so they are few, and one shard has them all: a chain of
 * them is followed there without a shuffle for each link.
 */
public record DecisionStore(RowReader rows) {
  /**
   * The first key of the decision store's bucket. Whatever concerns the decision store is sent
   * here.
   */
  public static final long FIRST_KEY = 0;

  /** The last key of that bucket. */
  public static final long LAST_KEY = Sharding.colocatedKey(FIRST_KEY, -1);

  /** The {@link DecisionState}s, newest first. */
  public static final Table STATES = new Table(8, "verdicts", Kind.PACKED);

  /** The keys of the contradicted decision states, with empty rows. */
  public static final Table CONTRADICTED = new Table(9, "contradicted", Kind.PACKED);

  /**
   * A hash of a mention's id to the keys of the decision states on it. Two mentions may share a
   * row.
   */
  static final Table BY_MENTION = new Table(10, "decided", Kind.PACKED);

  /**
   * The keys of the decisions that a salvage has left to be rechecked, with empty rows. The first
   * pass after it rechecks all, since the score is inexact until then.
   */
  static final Table STALE = new Table(26, "stale decisions", Kind.PACKED);

  static long keyOf(String mention) {
    return Sharding.colocatedKey(FIRST_KEY, Hashes.of(mention));
  }

  public DecisionState state(long key) {
    return DecisionState.fromRow(rows.get(STATES, key));
  }

  /** All decisions on the mention, also the revoked ones, by their keys. */
  Map<Long, DecisionState> statesOn(String mention) {
    Map<Long, DecisionState> states = new LinkedHashMap<>();
    for (long key : keysOn(mention)) {
      DecisionState state = state(key);
      if (state.decision().mentions().contains(mention)) {
        states.put(key, state);
      }
    }
    return states;
  }

  /** The keys of all decision states on the mention, and perhaps of others, ascending. */
  public long[] keysOn(String mention) {
    byte[] row = rows.get(BY_MENTION, keyOf(mention));
    return row == null ? new long[0] : new ByteReader(row).longs();
  }
}
