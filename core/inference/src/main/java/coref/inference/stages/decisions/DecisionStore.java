package coref.inference.stages.decisions;

import coref.dataflow.RowReader;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.Hashes;
import coref.inference.schema.InferenceTables;
import coref.model.Decision;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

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

  static long keyOf(String mention) {
    return Sharding.colocatedKey(FIRST_KEY, Hashes.of(mention));
  }

  public static boolean isAt(Shard shard) {
    return shard.sharding().shardOf(FIRST_KEY) == shard.index();
  }

  /** Gives the number of each decision on entities that stands. It reads all decisions. */
  public void forEachOnEntities(LongConsumer consumer) {
    forEachActive(
        decision -> {
          if (decision.isOnEntities()) {
            consumer.accept(decision.number());
          }
        });
  }

  /** Gives each decision that stands. */
  public void forEachActive(Consumer<Decision> consumer) {
    rows.scan(
        InferenceTables.DECISION_STATES,
        (key, row) -> {
          DecisionState state = DecisionState.fromRow(row);
          if (state.isActive()) {
            consumer.accept(state.decision());
          }
          return true;
        });
  }

  /** The mentions of each "same" that is not in force. It leaves no trace at their shards. */
  List<String> overruledMentions() {
    LongList keys = new LongArrayList();
    rows.scan(InferenceTables.CONTRADICTED_DECISIONS, (key, row) -> keys.add(key));
    return keys.longStream()
        .mapToObj(this::state)
        .filter(state -> !state.inForce())
        .flatMap(state -> state.decision().mentions().stream())
        .toList();
  }

  public DecisionState state(long key) {
    return DecisionState.fromRow(rows.get(InferenceTables.DECISION_STATES, key));
  }

  /** All decisions on the mention, also the revoked ones, by their keys. */
  public Map<Long, DecisionState> statesOn(String mention) {
    Map<Long, DecisionState> states = new LinkedHashMap<>();
    for (long key : keysOn(mention)) {
      DecisionState state = state(key);
      if (state.decision().subjects().contains(mention)) {
        states.put(key, state);
      }
    }
    return states;
  }

  /** The mention, and those that a standing "same" on pairs joins to it, up to about so many. */
  public Set<String> chainOf(String mention, int most) {
    Set<String> chain = new LinkedHashSet<>(List.of(mention));
    for (Deque<String> open = new ArrayDeque<>(chain); !open.isEmpty() && chain.size() < most; ) {
      for (DecisionState state : statesOn(open.remove()).values()) {
        if (state.isActive()
            && state.decision().kind() == Decision.Kind.SAME
            && !state.decision().isOnEntities()) {
          state.decision().mentions().stream().filter(chain::add).forEach(open::add);
        }
      }
    }
    return chain;
  }

  /** The state of this decision on two mentions, even if it is revoked. */
  public Optional<DecisionState> stateOfPair(Decision pair) {
    long[] ofFirst = keysOn(pair.first());
    return Arrays.stream(keysOn(pair.second()))
        .filter(key -> Arrays.binarySearch(ofFirst, key) >= 0)
        .mapToObj(this::state)
        .filter(state -> state.decision().equals(pair))
        .findAny();
  }

  /** The decision on entities that has this end, and its key. */
  public Optional<Map.Entry<Long, DecisionState>> withEnd(long end) {
    return statesOn(Decision.subjectOf(end)).entrySet().stream().findAny();
  }

  /** The keys of all decision states on the mention, and perhaps of others, ascending. */
  public long[] keysOn(String mention) {
    byte[] row = rows.get(InferenceTables.DECISIONS_BY_MENTION, keyOf(mention));
    return row == null ? new long[0] : new ByteReader(row).longs();
  }
}
