package coref.inference.stages.decisions;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.inference.context.CounterNames;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ShardLookup;
import coref.model.Decision;
import coref.model.factors.Bindings;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Enters the decision events in the {@link DecisionStore}, and finds the mentions whose decisions
 * have to be rechecked: the {@link DecisionBatch} of those that were decided on, revised or erased.
 * What does not fit into one batch is marked as {@linkplain InferenceTables#STALE_DECISIONS stale},
 * for further ones.
 *
 * <p>It reports {@link DecisionStages#REBINDINGS}.
 */
record StoreDecisionsStage() implements Stage {
  @Override
  public Channels channels() {
    return new Channels()
        .reads(
            SendDecisionsStage.EVENTS,
            SendDecisionsStage.ReleasedMention.CHANNEL,
            ErasedBindings.REPORTS)
        .maySend(MentionRole.LocateRequest.CHANNEL, ListedBinding.CHANNEL);
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    RecheckStaleDecisionsStage.restartUnfinished(shard);
    List<DecisionEvent> events = new ArrayList<>();
    exchange.forEachKey(SendDecisionsStage.EVENTS, (part, ofPart) -> events.addAll(ofPart));
    events.removeIf(DecisionEvent::isIncomplete);
    DecisionStoreWriter writer = new DecisionStoreWriter(shard, counters);
    Set<Decision> changed = new LinkedHashSet<>();
    for (List<DecisionEvent> ofOne : DecisionEvent.byDecision(events).values()) {
      if (ofOne.get(0).decision().isOnEntities()) {
        storeOnEntities(ofOne, writer, shard, exchange, counters);
      } else if (store(ofOne, writer)) {
        changed.add(ofOne.get(0).decision());
      }
    }
    writer.finish();
    ErasedBindings.apply(shard, exchange, counters);
    DecisionBatch batch = new DecisionBatch(writer.store());
    if (counters.get(DecisionStages.REBOUND) > 0) {
      batch.close(); // The bindings have to change first.
    }
    for (Decision decision : changed) {
      if (batch.hasRoom()) {
        decision.mentions().forEach(batch::add);
      } else if (!decision.mentions().stream().allMatch(batch::contains)) {
        RecheckStaleDecisionsStage.markStale(decision.mentions(), shard);
      }
    }
    exchange.forEach(
        SendDecisionsStage.ReleasedMention.CHANNEL,
        (storeKey, released) -> {
          // Those that an erased mention is "different" from are left alone: no verdict in their
          // components rests on that, and a constraint with one end has no effect.
          String id = released.id();
          boolean bound = released.bindings() > 0;
          if (batch.hasRoom()) {
            batch.add(id);
          } else if (!batch.contains(id) && (bound || writer.store().keysOn(id).length > 0)) {
            RecheckStaleDecisionsStage.markStale(List.of(id), shard);
          }
        });
    counters.add(DecisionStages.RECHECKED, batch.sendToLocate(exchange, counters));
    DecisionStages.countStale(shard, counters);
  }

  /** Returns whether the decision has to be judged again. */
  private static boolean store(List<DecisionEvent> events, DecisionStoreWriter writer) {
    DecisionEvent first = events.get(0);
    DecisionState before = writer.stateOf(first.decision());
    DecisionState after = before.after(events);
    if (after.equals(before)) {
      return false;
    }
    writer.put(before, after, first.attribution().ticket());
    if (after.isActive() && !after.inForce() && after.contradicts().isEmpty()) {
      return true; // It may have given way to a smaller heap.
    }
    // Revoking what nobody has made moves no mention. But its note may be on one that is erased,
    // and only locating them would show that.
    return after.wasMade()
        ? after.isActive() != before.isActive() || after.made().ticket() != before.made().ticket()
        : events.stream().anyMatch(event -> !event.attribution().note().isEmpty());
  }

  private static void storeOnEntities(
      List<DecisionEvent> events,
      DecisionStoreWriter writer,
      Shard shard,
      Exchange exchange,
      Counters counters) {
    Decision decision = events.get(0).decision();
    DecisionState before = writer.stateOf(decision);
    DecisionState after = before.after(events);
    writer.put(before, after, events.get(0).attribution().ticket());
    if (before.extent().erased()
        && events.stream().anyMatch(event -> !event.attribution().note().isEmpty())) {
      counters.add(CounterNames.RESENT_ERASED, 1); // The note is in the log.
    }
    if (after.isActive() && !after.equals(before)) {
      new BindingQueue(shard).add(decision.number());
    }
    if (after.isActive() == before.isActive()) {
      return;
    }

    DecisionEvent bare =
        new DecisionEvent(decision, before.isActive(), DecisionEvent.Attribution.NONE);
    boolean listed = events.stream().anyMatch(DecisionEvent::listsMentions);
    counters.report(DecisionStages.REBINDINGS, listed ? bare.binding(List.of(), List.of()) : bare);
    counters.add(DecisionStages.REBOUND, 1);
    if (after.isActive()) {
      for (DecisionEvent event : events) {
        bind(event.apart(), Bindings.secondSide(decision.number()), exchange);
        if (event.listsMentions()) {
          bind(event.firstSide(), decision.number(), exchange);
        }
      }
    } else {
      // Once the bindings are gone, nothing leads to the decisions that it has overruled.
      RecheckStaleDecisionsStage.markToCheck(writer.store().overruledMentions(), shard);
    }
  }

  private static void bind(List<String> ids, long end, Exchange exchange) {
    for (String id : ids) {
      exchange.send(ListedBinding.CHANNEL, ShardLookup.keyOf(id), new ListedBinding(id, end));
    }
  }
}
