package coref.inference.stages.decisions;

import coref.dataflow.Channel;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.inference.schema.Assignment;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ShardLookup;
import coref.model.Decision.Kind;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * The stages that derive the decision store's indexes and each mention's constraints from the
 * decision states. Nothing is judged again, but a decision that the assignment breaks is left to
 * the next pass as stale: older versions let strong evidence outweigh one. That pass also checks
 * every decision on entities, since older versions broke some.
 */
final class ConstraintRebuild {
  /** Tells a decision the entity of one of its mentions. */
  private static final Channel<Long> ENTITIES_AT_ENDS = Channel.ofLong("entities_at_ends");

  private ConstraintRebuild() {}

  /** What the decision with this key adds to a mention's constraints. */
  private record Constraint(String id, long[] ends, long decisionKey) {
    static final Channel<Constraint> CHANNEL =
        Channel.of(
            "rebuilt_constraints",
            (it, out) -> out.string(it.id).longs(it.ends).fixed64(it.decisionKey),
            in -> new Constraint(in.string(), in.longs(), in.fixed64()));
  }

  /** Counts and indexes the decision states, and tells the mentions of each that stands. */
  record SendConstraintsStage() implements Stage {
    @Override
    public Channels channels() {
      return new Channels().sends(Constraint.CHANNEL);
    }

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

              state.decision().mentions().forEach(id -> send(id, key, state, exchange));
            }
            return true;
          });
      writer.finish();
      writer.store().forEachOnEntities(new BindingQueue(shard)::add);
    }

    /**
     * A mention without constraints still gets a row, so that revising it has its decisions
     * rechecked.
     */
    private static void send(String id, long key, DecisionState state, Exchange exchange) {
      long[] constraints =
          state.inForce() ? new long[] {state.decision().constraintEnd(id)} : new long[0];
      exchange.send(
          Constraint.CHANNEL, ShardLookup.keyOf(id), new Constraint(id, constraints, key));
    }
  }

  /** Also tells the decision store the entity at each end of a decision that is in force. */
  record StoreConstraintsStage(int generation) implements Stage {
    @Override
    public Channels channels() {
      return new Channels().reads(Constraint.CHANNEL).sends(ENTITIES_AT_ENDS);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      ShardLookup lookup = new ShardLookup(shard, InferenceTables.of(generation));
      Long2ObjectMap<LongArrayList> constraints = new Long2ObjectRBTreeMap<>();
      exchange.forEach(
          Constraint.CHANNEL,
          (key, sent) -> {
            long handle = lookup.handleOf(sent.id);
            long[] ends = sent.ends;
            constraints
                .computeIfAbsent(handle, absent -> new LongArrayList(1))
                .addAll(LongArrayList.wrap(ends));
            Assignment assignment = lookup.assignment(handle);
            if (ends.length > 0 && assignment != null) {
              exchange.send(ENTITIES_AT_ENDS, sent.decisionKey, assignment.entity());
            }
          });
      MentionConstraints.replaceAll(shard, constraints);
    }
  }

  record MarkBrokenDecisionsStage() implements Stage {
    @Override
    public Channels channels() {
      return new Channels().reads(ENTITIES_AT_ENDS);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      exchange.forEachKey(
          ENTITIES_AT_ENDS,
          (key, entities) -> {
            boolean same = new DecisionStore(shard).state(key).decision().kind() == Kind.SAME;
            if (entities.size() == 2 && entities.get(0).equals(entities.get(1)) != same) {
              shard.put(InferenceTables.STALE_DECISIONS, key, new byte[0]);
            }
          });
    }
  }
}
