package coref.inference.stages.decisions;

import coref.inference.dataflow.Counters;
import coref.inference.dataflow.Exchange;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.schema.MessageChannels;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.decisions.DecisionEvent.Attribution;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Enters the decision events in the {@link DecisionStore}, and finds the mentions whose decisions
 * have to be rechecked: the {@link MustLinkComponents} of those that were decided on or revised.
 */
record StoreDecisionsStage() implements Stage {
  private static final String COMPONENT_TOO_LARGE =
      "The mentions that \"same\" joins to these already have about "
          + MustLinkComponents.MAX_DEGREE_SUM / 2
          + " decisions. Revoke some, or give the mentions one identifier instead.";

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    DecisionStoreWriter writer = new DecisionStoreWriter(shard, counters);
    MustLinkComponents components = new MustLinkComponents(writer.store());
    exchange.forEach(
        MessageChannels.MENTIONS_TO_RECHECK, (storeKey, in) -> addIfFits(in.string(), components));
    exchange.forEach(
        MessageChannels.ERASED_MENTIONS,
        (storeKey, in) -> {
          for (DecisionState state : writer.store().statesOn(in.string()).values()) {
            state.decision().mentions().forEach(id -> addIfFits(id, components));
          }
        });
    List<DecisionEvent> decisions = new ArrayList<>();
    exchange.forEach(
        MessageChannels.DECISION_EVENTS,
        (storeKey, in) -> decisions.add(DecisionEvent.readFrom(in)));
    decisions.sort(Comparator.comparingLong(event -> event.attribution().ticket()));
    for (int i = 0; i < decisions.size() && !isFull(components); i++) {
      store(decisions.get(i), writer, components);
    }
    writer.finish();
    components
        .mentions()
        .forEach(
            id ->
                exchange
                    .send(MessageChannels.MENTIONS_TO_LOCATE, ShardLookup.keyOf(id))
                    .string(id));
    counters.add(DecisionStages.RECHECKED, components.mentions().size());
  }

  private static void addIfFits(String mention, MustLinkComponents components) {
    if (!isFull(components)) {
      components.add(mention);
    }
  }

  /** If so, the stage's result is discarded, and the cut is split over several passes. */
  private static boolean isFull(MustLinkComponents components) {
    return components.mentions().size() > DecisionStages.MAX_RECHECKED;
  }

  private static void store(
      DecisionEvent event, DecisionStoreWriter writer, MustLinkComponents components) {
    DecisionState before = writer.stateOf(event.decision());
    DecisionState after = before.apply(event);
    if (!before.wasMade()) {
      // One of its mentions may have been erased, and only locating them would show it.
      event.decision().mentions().forEach(components::add);
    }
    if (after.isActive() != before.isActive()) {
      event.decision().mentions().forEach(components::add);
      if (after.isActive() && !components.tryAdd(event.decision())) {
        Attribution made = event.attribution();
        Attribution refusal =
            new Attribution(made.ticket(), made.time(), "coref", COMPONENT_TOO_LARGE);
        after = after.apply(new DecisionEvent(event.decision(), true, refusal));
      }
      after = after.withOutcome(after.isActive(), List.of());
    }
    writer.put(before, after, event.attribution().ticket());
  }
}
