package coref.distributor.rebuild;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.LossList;
import coref.inference.stages.decisions.DecisionState;
import coref.inference.stages.decisions.DecisionStore;
import coref.model.Decision;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Lists what a salvage has cost the decisions that waited in the log. It runs after the salvage's
 * epoch has read them, since the repair of the record sees only those that were stored.
 *
 * @param mentionsAreLost if so, nothing tells whether a decision on entities would have bound one
 */
record ListWaitingDecisionsStage(Set<String> ids, boolean mentionsAreLost) implements Stage {
  /** Counts those that do not stand. */
  static final String ENDED = "ended";

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    if (shard.sharding().shardOf(DecisionStore.FIRST_KEY) != shard.index()) {
      return;
    }
    Map<String, DecisionState> states = new HashMap<>();
    shard.scan(
        InferenceTables.DECISION_STATES,
        (key, row) -> {
          DecisionState state = DecisionState.fromRow(row);
          if (ids.contains(state.decision().id())) {
            states.put(state.decision().id(), state);
          }
          return true;
        });
    LossList lost = new LossList();
    for (String id : new TreeSet<>(ids)) {
      Decision decision = Decision.withId(id).orElseThrow();
      DecisionState state = states.get(id);
      // One on entities is deleted if some of its mentions are erased, and the others lost.
      boolean ended = state == null ? decision.isOnEntities() : state.isOrphaned();
      counters.add(ENDED, ended ? 1 : 0);
      if (decision.isOnEntities() && (ended || (mentionsAreLost && state.isActive()))) {
        lost.add("entity-decision", id, ended ? 0 : state.extent().mentions());
      } else if (ended) {
        lost.add("decision", decision.kind().label(), decision.first(), decision.second());
      }
    }
    lost.addTo(counters);
  }
}
