package coref.inference.stages.bindings;

import coref.dataflow.Channel;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.codec.ByteReader;
import coref.inference.schema.EntityIds;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.LossList;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.decisions.BindingQueue;
import coref.inference.stages.decisions.DecisionState;
import coref.inference.stages.decisions.DecisionStore;
import coref.model.Decision;
import coref.model.factors.Bindings;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Map;
import java.util.TreeMap;

/**
 * The three stages that follow a loss, or revocations that were entered without an epoch. A
 * decision goes on with the mentions that it still binds. It is listed if it has lost any, and
 * revoked if it has lost all, or its state and one side.
 */
final class BindingRepair {
  /** The entities of the decisions that have lost all their mentions. */
  private static final Channel<Void> ENTITIES_OF_ENDED = Channel.ofKeys("entities_of_ended");

  /** Tells every shard the numbers of the decisions that do not stand. */
  private static final Channel<long[]> ENDED_DECISIONS = Channel.ofLongs("ended_decisions");

  private BindingRepair() {}

  /** How many of the mentions with an end one shard still has, and how many it has erased. */
  private record Survivors(long end, long stored, long erased) {
    static final Channel<Survivors> CHANNEL =
        Channel.of(
            "binding_survivors",
            (it, out) -> out.fixed64(it.end).varint(it.stored).varint(it.erased),
            in -> new Survivors(in.fixed64(), in.varint(), in.varint()));
  }

  private static final class Count {
    long stored;
    long erased;

    /** The ends that stored mentions have. */
    final LongSet sides = new LongOpenHashSet(2);
  }

  /** Also deletes the bindings of the mentions that are gone. */
  record CountSurvivorsStage() implements Stage {
    @Override
    public Channels channels() {
      return new Channels().sends(Survivors.CHANNEL);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      Map<Long, Count> counts = new TreeMap<>();
      LongList gone = new LongArrayList();
      BoundMentions.forEach(
          shard,
          any -> true,
          (handle, end) -> {
            Count count = counts.computeIfAbsent(end, absent -> new Count());
            if (shard.get(InferenceTables.MENTIONS, handle) != null
                || new ShardLookup(shard, InferenceTables.of(0)).isWithdrawn(handle)) {
              count.stored++;
            } else {
              gone.add(handle);
              count.erased += shard.get(InferenceTables.ERASED, handle) == null ? 0 : 1;
            }
          });
      gone.forEach((long handle) -> shard.delete(InferenceTables.BINDINGS, handle));
      counts.forEach(
          (end, count) ->
              exchange.send(
                  Survivors.CHANNEL,
                  DecisionStore.FIRST_KEY,
                  new Survivors(end, count.stored, count.erased)));
    }
  }

  /** Only the states are read and written, since any index of them may be out of date. */
  record JudgeSurvivorsStage() implements Stage {
    @Override
    public Channels channels() {
      return new Channels().reads(Survivors.CHANNEL).sends(ENTITIES_OF_ENDED, ENDED_DECISIONS);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      Map<Long, Count> counts = new TreeMap<>();
      exchange.forEach(
          Survivors.CHANNEL,
          (storeKey, some) -> {
            Count count =
                counts.computeIfAbsent(Bindings.decisionOf(some.end), absent -> new Count());
            if (some.stored > 0) {
              count.sides.add(some.end);
            }
            count.stored += some.stored;
            count.erased += some.erased;
          });
      LongList keys = new LongArrayList();
      shard.scan(
          InferenceTables.DECISION_STATES,
          (key, row) -> !Decision.readFrom(new ByteReader(row)).isOnEntities() || keys.add(key));
      LossList lost = new LossList();
      for (long key : keys) {
        DecisionState state = new DecisionStore(shard).state(key);
        if (state.isActive()) {
          long number = state.decision().number();
          Count count = canGoOn(state, counts.get(number)) ? counts.remove(number) : new Count();
          shard.put(InferenceTables.DECISION_STATES, key, judge(state, count, lost).toRow());
          new BindingQueue(shard).add(number);
          if (count.stored == 0) {
            for (String entity : state.decision().entities()) {
              exchange.send(ENTITIES_OF_ENDED, EntityIds.parse(entity));
            }
          }
        }
      }
      lost.addTo(counters);
      long[] ended = counts.keySet().stream().mapToLong(number -> number).toArray();
      for (int other = 0; other < shard.sharding().shards() && ended.length > 0; other++) {
        exchange.send(ENDED_DECISIONS, shard.sharding().firstKey(other), ended);
      }
    }

    /** One that has lost both its state and a whole side could never be in force again. */
    private static boolean canGoOn(DecisionState state, Count count) {
      return count != null
          && (state.extent().mentions() > 0
              || count.sides.size() == (state.decision().keepsWhole() ? 1 : 2));
    }

    private static DecisionState judge(DecisionState state, Count count, LossList lost) {
      // One that has no extent was entered from its order, which names no mention.
      long expected = state.extent().mentions();
      if (expected == 0 || count.stored + count.erased < expected) {
        lost.add("entity-decision", state.decision().id(), count.stored);
      }
      if (count.stored == 0) {
        return state.orphaned();
      }
      return count.stored < expected ? state.afterErasure() : state;
    }
  }

  /**
   * Frees the mentions of the decisions that do not stand, and begins a {@link FreedEntitySearch}.
   */
  record DropEndedStage(int generation) implements Stage.MailDriven {
    @Override
    public Channels channels() {
      return new Channels()
          .reads(ENTITIES_OF_ENDED, ENDED_DECISIONS)
          .sends(FreedEntitySearch.REQUESTS);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      ShardLookup lookup = new ShardLookup(shard, InferenceTables.of(generation));
      LongSet freed = new LongOpenHashSet();
      exchange.forEach(ENTITIES_OF_ENDED, (entity, none) -> freed.add(entity));
      exchange.forEach(
          ENDED_DECISIONS,
          (key, numbers) -> {
            LongSet ended = new LongOpenHashSet(numbers);
            for (long handle : BoundMentions.of(shard, ended::contains)) {
              BoundMentions.unbind(shard, handle, ended);
              if (!lookup.isWithdrawn(handle)) {
                freed.add(lookup.assignment(handle).entity());
              }
            }
          });
      freed.forEach((long entity) -> FreedEntitySearch.request(entity, exchange));
    }
  }
}
