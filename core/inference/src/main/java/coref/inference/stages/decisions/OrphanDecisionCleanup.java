package coref.inference.stages.decisions;

import coref.dataflow.Channel;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.inference.schema.EntityIds;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.LossList;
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

  /** Asks where a mention is, for the decision with this key. */
  private record Question(String id, long decisionKey) {
    static final Channel<Question> CHANNEL =
        Channel.of(
            "whereabouts_questions",
            (it, out) -> out.string(it.id).fixed64(it.decisionKey),
            in -> new Question(in.string(), in.fixed64()));
  }

  /** A mention's entity, which is none if it is lost, erased or withdrawn. */
  private record Whereabouts(long entity, boolean erased, boolean withdrawn) {
    static final Channel<Whereabouts> CHANNEL =
        Channel.of(
            "whereabouts",
            (it, out) ->
                out.fixed64(it.entity).varint(it.erased ? 1 : 0).varint(it.withdrawn ? 1 : 0),
            in -> new Whereabouts(in.fixed64(), in.varint() == 1, in.varint() == 1));

    boolean isLost() {
      return entity == EntityIds.NONE && !withdrawn;
    }
  }

  record AskForMentionsStage() implements Stage {
    @Override
    public Channels channels() {
      return new Channels().sends(Question.CHANNEL);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      shard.scan(
          InferenceTables.DECISION_STATES,
          (key, row) -> {
            for (String id : DecisionState.fromRow(row).decision().mentions()) {
              exchange.send(Question.CHANNEL, ShardLookup.keyOf(id), new Question(id, key));
            }
            return true;
          });
    }
  }

  record ReportEntitiesStage(int generation) implements Stage {
    @Override
    public Channels channels() {
      return new Channels().reads(Question.CHANNEL).sends(Whereabouts.CHANNEL);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      ShardLookup lookup = new ShardLookup(shard, InferenceTables.of(generation));
      exchange.forEach(
          Question.CHANNEL,
          (key, question) -> {
            long handle = lookup.handleOf(question.id);
            boolean lost = shard.get(InferenceTables.MENTIONS, handle) == null;
            long entity = lost ? EntityIds.NONE : lookup.assignment(handle).entity();
            exchange.send(
                Whereabouts.CHANNEL,
                question.decisionKey,
                new Whereabouts(
                    entity, lost && lookup.isErased(handle), lookup.isWithdrawn(handle)));
          });
    }
  }

  record RevokeOrphansStage() implements Stage {
    @Override
    public Channels channels() {
      return new Channels().reads(Whereabouts.CHANNEL);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      LossList lost = new LossList();
      exchange.forEachKey(
          Whereabouts.CHANNEL,
          (key, ends) -> {
            DecisionState state = new DecisionStore(shard).state(key);
            Decision decision = state.decision();
            if (ends.stream().anyMatch(Whereabouts::erased)) {
              shard.delete(InferenceTables.DECISION_STATES, key);
            } else if (state.isActive() && ends.stream().anyMatch(Whereabouts::isLost)) {
              lost.add("decision", decision.kind().label(), decision.first(), decision.second());
              shard.put(InferenceTables.DECISION_STATES, key, state.orphaned().toRow());
              if (state.inForce() && decision.kind() == Decision.Kind.SAME) {
                // As after any revocation, the evidence decides again where the other mention is.
                shard.put(InferenceTables.STALE_DECISIONS, key, new byte[0]);
              }
            } else if (ends.stream().anyMatch(Whereabouts::isLost)) {
              // An id that is lost cannot be erased, so no note on it may stay.
              shard.put(InferenceTables.DECISION_STATES, key, state.withoutText().toRow());
            } else if (isStale(
                state, !ends.get(0).withdrawn && ends.get(0).entity == ends.get(1).entity)) {
              shard.put(InferenceTables.STALE_DECISIONS, key, new byte[0]);
            }
          });
      lost.addTo(counters);
    }

    /** What contradicted a decision may be gone, and a repaired assignment may disobey one. */
    private static boolean isStale(DecisionState state, boolean together) {
      return switch (state.status()) {
        case CONTRADICTED, WAITING -> true;
        case HELD -> together != (state.decision().kind() == Decision.Kind.SAME);
        case REVOKED -> false;
      };
    }
  }
}
