package coref.inference.stages.decisions;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.inference.schema.EntityIds;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.LossList;
import coref.inference.schema.MessageChannels;
import coref.inference.schema.ShardLookup;
import coref.model.Decision;

/**
 * The three stages that revoke each decision that stands on a mention that was lost, and find the
 * others that the loss may have made {@linkplain InferenceTables#STALE_DECISIONS stale}. A revoked
 * one stays unless the mention is erased, or a late retry or the next salvage could make it again.
 * A rebuild must follow.
 */
final class OrphanDecisionCleanup {
  private OrphanDecisionCleanup() {}

  /** A mention's entity, which is none if it is lost or erased. */
  private record Whereabouts(long entity, boolean erased) {}

  record AskForMentionsStage() implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      shard.scan(
          InferenceTables.DECISION_STATES,
          (key, row) -> {
            for (String id : DecisionState.fromRow(row).decision().mentions()) {
              exchange
                  .send(MessageChannels.MENTIONS_TO_LOCATE, ShardLookup.keyOf(id))
                  .string(id)
                  .fixed64(key);
            }
            return true;
          });
    }
  }

  record ReportEntitiesStage(int generation) implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      ShardLookup lookup = new ShardLookup(shard, InferenceTables.of(generation));
      exchange.forEach(
          MessageChannels.MENTIONS_TO_LOCATE,
          (key, in) -> {
            long handle = lookup.handleOf(in.string());
            boolean lost = shard.get(InferenceTables.MENTIONS, handle) == null;
            exchange
                .send(MessageChannels.LOCATED_MENTIONS, in.fixed64())
                .fixed64(lost ? EntityIds.NONE : lookup.assignment(handle).entity())
                .varint(lost && lookup.isErased(handle) ? 1 : 0);
          });
    }
  }

  record RevokeOrphansStage() implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      LossList lost = new LossList();
      exchange.forEachKey(
          MessageChannels.LOCATED_MENTIONS,
          in -> new Whereabouts(in.fixed64(), in.varint() == 1),
          (key, ends) -> {
            DecisionState state = new DecisionStore(shard).state(key);
            Decision decision = state.decision();
            if (ends.stream().anyMatch(Whereabouts::erased)) {
              shard.delete(InferenceTables.DECISION_STATES, key);
            } else if (state.isActive()
                && ends.stream().anyMatch(end -> end.entity == EntityIds.NONE)) {
              lost.add("decision", decision.kind().label(), decision.first(), decision.second());
              shard.put(InferenceTables.DECISION_STATES, key, state.orphaned().toRow());
              if (state.inForce() && decision.kind() == Decision.Kind.SAME) {
                // As after any revocation, the evidence decides again where the other mention is.
                shard.put(InferenceTables.STALE_DECISIONS, key, new byte[0]);
              }
            } else if (ends.stream().anyMatch(end -> end.entity == EntityIds.NONE)) {
              // An id that is lost cannot be erased, so no note on it may stay.
              shard.put(InferenceTables.DECISION_STATES, key, state.withoutText().toRow());
            } else if (isStale(state, ends.get(0).entity == ends.get(1).entity)) {
              shard.put(InferenceTables.STALE_DECISIONS, key, new byte[0]);
            }
          });
      lost.addTo(counters);
    }

    /** What contradicted a decision may be gone, and a repaired assignment may disobey one. */
    private static boolean isStale(DecisionState state, boolean together) {
      return switch (state.status()) {
        case CONTRADICTED -> true;
        case HELD -> together != (state.decision().kind() == Decision.Kind.SAME);
        case REVOKED -> false;
      };
    }
  }
}
