package coref.inference.stages.decisions;

import coref.dataflow.Counters;
import coref.dataflow.Shard;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.InferenceTables;
import coref.inference.stages.decisions.DecisionState.Status;
import coref.model.Decision;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Writes the {@link DecisionStore}, and counts how its counts change. */
public final class DecisionStoreWriter {
  private final DecisionStore store;
  private final Shard shard;
  private final Counters counters;

  /**
   * The rows of {@link InferenceTables#DECISIONS_BY_MENTION} that are being changed. A mention with
   * many decisions has a long row.
   */
  private final Map<Long, LongSortedSet> lists = new HashMap<>();

  public DecisionStoreWriter(Shard shard, Counters counters) {
    this.store = new DecisionStore(shard);
    this.shard = shard;
    this.counters = counters;
  }

  /** Before {@link #finish}, it lists no new decision state under its mentions. */
  public DecisionStore store() {
    return store;
  }

  DecisionState stateOf(Decision decision) {
    long key = find(decision);
    return key < 0 ? DecisionState.none(decision) : store.state(key);
  }

  /**
   * Writes a decision state. Its place is that of the request that made it stand, so that the
   * newest come first; or that of the given ticket, if nobody has made it yet.
   */
  void put(DecisionState before, DecisionState after, long ticket) {
    long key = find(after.decision());
    if (key < 0 || after.made().ticket() != before.made().ticket()) {
      if (key >= 0) {
        delete(key, before);
        before = DecisionState.none(after.decision());
      }
      key = DecisionStore.LAST_KEY - (after.wasMade() ? after.made().ticket() : ticket);
      while (shard.get(InferenceTables.DECISION_STATES, key) != null) {
        key--; // Only if tickets were given out again, as after a restore from a backup.
      }
      list(key, after.decision());
    }
    replace(key, before, after);
  }

  /** Lists and counts a decision state that is stored already. */
  void index(long key, DecisionState state) {
    list(key, state.decision());
    count(key, DecisionState.none(state.decision()), state);
  }

  private void list(long key, Decision decision) {
    decision.subjects().forEach(mention -> listOf(mention).add(key));
  }

  public void replace(long key, DecisionState before, DecisionState after) {
    shard.put(InferenceTables.DECISION_STATES, key, after.toRow());
    count(key, before, after);
  }

  /** Deletes every decision on an erased mention, since its note may describe the mention. */
  public void deleteAllOn(String mention) {
    store
        .statesOn(mention)
        .forEach(
            (key, state) -> {
              delete(key, state);
              if (state.isActive()) {
                ChainSize.removeEnd(state.decision().other(mention), shard);
              }
            });
    shard.delete(InferenceTables.CHAIN_SIZES, DecisionStore.keyOf(mention));
    finish();
    lists.clear();
  }

  public void delete(long key, DecisionState state) {
    shard.delete(InferenceTables.DECISION_STATES, key);
    shard.delete(InferenceTables.STALE_DECISIONS, key);
    count(key, state, DecisionState.none(state.decision()));
    state.decision().subjects().forEach(id -> listOf(id).remove(key));
  }

  private void count(long key, DecisionState before, DecisionState after) {
    counters.add(DecisionStages.ACTIVE, Boolean.compare(after.isActive(), before.isActive()));
    int contradicted =
        Boolean.compare(
            after.status() == Status.CONTRADICTED, before.status() == Status.CONTRADICTED);
    counters.add(DecisionStages.CONTRADICTED, contradicted);
    if (contradicted > 0) {
      shard.put(InferenceTables.CONTRADICTED_DECISIONS, key, new byte[0]);
    } else if (contradicted < 0) {
      shard.delete(InferenceTables.CONTRADICTED_DECISIONS, key);
    }
  }

  public void finish() {
    lists.forEach(
        (row, keys) ->
            shard.put(
                InferenceTables.DECISIONS_BY_MENTION,
                row,
                new ByteWriter().longs(keys.toLongArray()).toBytes()));
  }

  /** The key of the decision's decision state, or -1. */
  private long find(Decision decision) {
    List<String> subjects = decision.subjects();
    LongSortedSet first = listOf(subjects.get(0));
    LongSortedSet second = listOf(subjects.get(subjects.size() - 1));
    for (long key : first.size() < second.size() ? first : second) {
      if (first.contains(key)
          && second.contains(key)
          && store.state(key).decision().equals(decision)) {
        return key;
      }
    }
    return -1;
  }

  private LongSortedSet listOf(String mention) {
    return lists.computeIfAbsent(
        DecisionStore.keyOf(mention), row -> new LongRBTreeSet(store.keysOn(mention)));
  }
}
