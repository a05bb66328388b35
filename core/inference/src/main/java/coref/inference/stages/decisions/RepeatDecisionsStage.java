package coref.inference.stages.decisions;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.codec.ByteReader;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.LossList;
import coref.model.Decision;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Enters decision events that a damaged record may lack. One that it has changes nothing. Only the
 * states are read and written, since any index of them may be out of date. A rebuild must follow.
 *
 * @param events one after the other, by ticket
 */
@SuppressWarnings("ArrayRecordComponent")
record RepeatDecisionsStage(byte[] events, Map<String, Boolean> requested) implements Stage {
  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    if (!DecisionStore.isAt(shard)) {
      return;
    }
    Map<Decision, Long> keys = new HashMap<>();
    shard.scan(
        InferenceTables.DECISION_STATES,
        (key, row) -> {
          keys.putIfAbsent(DecisionState.fromRow(row).decision(), key);
          return true;
        });
    DecisionStore store = new DecisionStore(shard);
    List<DecisionEvent> all = new ArrayList<>();
    for (ByteReader in = new ByteReader(events); in.hasMore(); ) {
      all.add(DecisionEvent.readFrom(in));
    }
    for (List<DecisionEvent> ofOne : DecisionEvent.byDecision(all).values()) {
      Decision decision = ofOne.get(0).decision();
      Long key = keys.get(decision);
      DecisionState before = key == null ? DecisionState.none(decision) : store.state(key);
      List<DecisionEvent> later = ofOne.stream().filter(event -> isLater(event, before)).toList();
      if (!later.isEmpty()) {
        key = key == null ? freeKey(later.get(0).attribution().ticket(), shard) : key;
        keys.put(decision, key);
        shard.put(InferenceTables.DECISION_STATES, key, before.after(later).toRow());
      }
    }
    LossList lost = new LossList();
    requested.forEach(
        (id, stands) -> {
          Optional<Decision> decision = Decision.withId(id);
          boolean active =
              decision.map(keys::get).map(store::state).filter(DecisionState::isActive).isPresent();
          if (decision.isPresent() && active != stands) {
            lost.add("maybe-undone", stands ? "decide" : "revoke_decision", id);
          }
        });
    lost.addTo(counters);
  }

  private static boolean isLater(DecisionEvent event, DecisionState state) {
    return event.attribution().ticket()
        > (event.revokes() ? state.revoked().ticket() : state.lastMade());
  }

  private static long freeKey(long ticket, Shard shard) {
    long key = DecisionStore.LAST_KEY - ticket;
    while (shard.get(InferenceTables.DECISION_STATES, key) != null) {
      key--;
    }
    return key;
  }
}
