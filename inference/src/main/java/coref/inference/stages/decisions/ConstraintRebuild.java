package coref.inference.stages.decisions;

import coref.inference.dataflow.Counters;
import coref.inference.dataflow.Exchange;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MessageChannels;
import coref.inference.schema.ShardLookup;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * The two stages that derive the decision store's indexes and each mention's constraints from the
 * decision states. Nothing is judged again.
 */
final class ConstraintRebuild {
  private ConstraintRebuild() {}

  /** Counts and indexes the decision states, and tells the mentions of each that stands. */
  record SendConstraintsStage() implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      shard.clear(InferenceTables.DECISIONS_BY_MENTION);
      shard.clear(InferenceTables.CONTRADICTED_DECISIONS);
      DecisionStoreWriter writer = new DecisionStoreWriter(shard, counters);
      shard.scan(
          InferenceTables.DECISION_STATES,
          (key, row) -> {
            DecisionState state = DecisionState.fromRow(row);
            writer.index(key, state);
            if (state.isActive()) {

              state.decision().mentions().forEach(id -> send(id, state, exchange));
            }
            return true;
          });
      writer.finish();
    }

    /**
     * A mention without constraints still gets a row, so that revising it has its decisions
     * rechecked.
     */
    private static void send(String id, DecisionState state, Exchange exchange) {
      long[] constraints =
          state.inForce() ? new long[] {state.decision().constraintEnd(id)} : new long[0];
      exchange
          .send(MessageChannels.CONSTRAINTS, ShardLookup.keyOf(id))
          .string(id)
          .longs(constraints);
    }
  }

  record StoreConstraintsStage() implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      ShardLookup lookup = new ShardLookup(shard, InferenceTables.of(0));
      Long2ObjectMap<LongArrayList> constraints = new Long2ObjectRBTreeMap<>();
      exchange.forEach(
          MessageChannels.CONSTRAINTS,
          (key, in) ->
              constraints
                  .computeIfAbsent(lookup.handleOf(in.string()), absent -> new LongArrayList(1))
                  .addAll(LongArrayList.wrap(in.longs())));
      MentionConstraints.replaceAll(shard, constraints);
    }
  }
}
