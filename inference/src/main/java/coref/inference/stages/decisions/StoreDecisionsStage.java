package coref.inference.stages.decisions;

import coref.inference.dataflow.Counters;
import coref.inference.dataflow.Exchange;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MessageChannels;
import coref.model.Decision;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Enters the decision events in the {@link DecisionStore}, and finds the mentions whose decisions
 * have to be rechecked: the {@link MustLinkComponents} of those that were decided on, revised or
 * erased. What does not fit into one batch is marked as {@linkplain InferenceTables#STALE_DECISIONS
 * stale}, for further ones.
 */
record StoreDecisionsStage() implements Stage {
  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    RecheckStaleDecisionsStage.restartUnfinished(shard);
    List<DecisionEvent> events = new ArrayList<>();
    exchange.forEach(
        MessageChannels.DECISION_EVENTS, (storeKey, in) -> events.add(DecisionEvent.readFrom(in)));
    events.sort(Comparator.comparingLong(event -> event.attribution().ticket()));
    DecisionStoreWriter writer = new DecisionStoreWriter(shard, counters);
    Set<Decision> changed = new LinkedHashSet<>();
    for (DecisionEvent event : events) {
      if (store(event, writer)) {
        changed.add(event.decision());
      }
    }
    writer.finish();

    MustLinkComponents batch = new MustLinkComponents(writer.store());
    for (Decision decision : changed) {
      if (batch.hasRoom()) {
        decision.mentions().forEach(batch::add);
      } else if (!decision.mentions().stream().allMatch(batch::contains)) {
        RecheckStaleDecisionsStage.markStale(decision.mentions(), shard);
      }
    }
    exchange.forEach(
        MessageChannels.MENTIONS_TO_RECHECK,
        (storeKey, in) -> {
          // Those that an erased mention is "different" from are left alone: no verdict in their
          // components rests on that, and a constraint with one end has no effect.
          String id = in.string();
          if (batch.hasRoom()) {
            batch.add(id);
          } else if (!batch.contains(id) && writer.store().keysOn(id).length > 0) {
            RecheckStaleDecisionsStage.markStale(List.of(id), shard);
          }
        });
    counters.add(DecisionStages.RECHECKED, batch.sendToLocate(exchange));
    DecisionStages.countStale(shard, counters);
  }

  /** Returns whether the decision has to be judged again. */
  private static boolean store(DecisionEvent event, DecisionStoreWriter writer) {
    DecisionState before = writer.stateOf(event.decision());
    DecisionState after = before.apply(event);
    if (after.isActive() != before.isActive()) {
      after = after.withOutcome(after.isActive(), List.of());
    }
    writer.put(before, after, event.attribution().ticket());
    // One of a new decision's mentions may have been erased, and only locating them would show it.
    return !before.wasMade()
        || after.isActive() != before.isActive()
        || after.made().ticket() != before.made().ticket();
  }
}
