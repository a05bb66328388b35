package coref.inference.stages.decisions;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.inference.schema.MessageChannels;
import coref.inference.stages.decisions.LocateMentionsStage.LocatedMention;
import coref.inference.stages.decisions.RecheckStaleDecisionsStage.Progress;
import coref.model.Decision;
import coref.model.factors.ConstraintFactor;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Judges the decisions on the rechecked mentions, and gives each of those its {@link
 * RegroupRequest}, unless the {@link RegroupPlan} leaves it where it is.
 */
record ResolveConstraintsStage(long stepBytes, long chainBytes) implements Stage {
  /** Steps grow after so many, so that they are certain to end. */
  private static final int STEPS_TO_GROW = 256;

  /** A decision that stands, without the bulk of its decision state. */
  private record ActiveDecision(long key, long ticket, Decision decision) {}

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    Map<String, Long> bystanders = new HashMap<>();
    List<LocatedMention> mentions = LocatedMention.receive(exchange, bystanders);
    DecisionStoreWriter writer = new DecisionStoreWriter(shard, counters);
    exchange.forEach(
        MessageChannels.ERASED_MENTIONS, (storeKey, in) -> writer.deleteAllOn(in.string()));
    exchange.forEach(
        MessageChannels.MISSING_MENTIONS,
        (storeKey, in) -> revokeAllOn(in.string(), writer, counters));
    List<String> ids = new ArrayList<>(mentions.stream().map(LocatedMention::id).toList());
    exchange.forEach(MessageChannels.QUARANTINED_MENTIONS, (storeKey, in) -> ids.add(in.string()));
    List<ActiveDecision> standing = activeOn(ids, writer.store());
    List<Decision> decisions = standing.stream().map(ActiveDecision::decision).toList();
    ConstraintResolver resolver = new ConstraintResolver(mentions, decisions, writer.store());
    ChainSize.store(ids, decisions, shard);
    Map<String, LongArrayList> constraints = new LinkedHashMap<>();
    mentions.forEach(mention -> constraints.put(mention.id(), new LongArrayList(1)));
    for (ActiveDecision one : standing) {
      Decision decision = one.decision;
      DecisionState before = writer.store().state(one.key);
      DecisionState after =
          before.withOutcome(resolver.isInForce(decision), resolver.against(decision));
      if (!after.equals(before)) {
        writer.replace(one.key, before, after);
      }
      for (String mention : decision.mentions()) {
        if (after.inForce() && constraints.containsKey(mention)) {
          constraints.get(mention).add(decision.constraintEnd(mention));
        }
      }
    }
    Progress progress = RecheckStaleDecisionsStage.takeProgress(shard);
    Set<String> finished = progress.finished();
    List<long[]> ends =
        mentions.stream()
            .map(
                one ->
                    ConstraintFactor.withBindings(
                        constraints.get(one.id()).toLongArray(), one.bindings()))
            .toList();
    mentions.stream()
        .flatMapToLong(one -> Arrays.stream(one.bindings()))
        .distinct()
        .forEach(new BindingQueue(shard)::add);
    long bytes = stepBytes * (1 + progress.steps() / STEPS_TO_GROW);
    RegroupPlan plan = new RegroupPlan(mentions, ends, resolver, finished, bytes, chainBytes);
    plan.sendRequests(exchange);
    if (!plan.isLastStep()) {
      RecheckStaleDecisionsStage.markUnfinished(
          ids, new Progress(progress.steps() + 1, plan.finished()), shard);
      counters.add(DecisionStages.UNFINISHED, 1);
    }
    Map<String, Long> anchors = plan.anchors();
    anchors.keySet().removeAll(finished);
    mentions.stream()
        .filter(mention -> finished.contains(mention.id()))
        .forEach(mention -> bystanders.put(mention.id(), mention.entity()));
    markBrokenByAnchors(decisions, anchors, bystanders, shard);
    DecisionStages.countStale(shard, counters);
  }

  /**
   * A mention may be put into the entity of a bystander. A later batch has both, and parts them.
   */
  private static void markBrokenByAnchors(
      List<Decision> decisions,
      Map<String, Long> anchors,
      Map<String, Long> bystanders,
      Shard shard) {
    for (Decision decision : decisions) {
      for (String id : decision.mentions()) {
        if (decision.kind() == Decision.Kind.DIFFERENT
            && anchors.containsKey(id)
            && anchors.get(id).equals(bystanders.get(decision.other(id)))) {
          RecheckStaleDecisionsStage.markStale(decision.mentions(), shard);
        }
      }
    }
  }

  /** No export would verify while a decision stands on a mention that it does not have. */
  private static void revokeAllOn(String missing, DecisionStoreWriter writer, Counters counters) {
    for (ActiveDecision one : activeOn(List.of(missing), writer.store())) {
      DecisionState before = writer.store().state(one.key);
      writer.replace(one.key, before, before.orphaned());
      counters.add(DecisionStages.ORPHANED, 1);
    }
  }

  /** The oldest first. */
  private static List<ActiveDecision> activeOn(List<String> mentions, DecisionStore store) {
    Map<Long, ActiveDecision> found = new LinkedHashMap<>();
    for (String mention : mentions) {
      store
          .statesOn(mention)
          .forEach(
              (key, state) -> {
                if (state.isActive()) {
                  found.putIfAbsent(
                      key, new ActiveDecision(key, state.made().ticket(), state.decision()));
                }
              });
    }
    List<ActiveDecision> standing = new ArrayList<>(found.values());
    standing.sort(Comparator.comparingLong(ActiveDecision::ticket));
    return standing;
  }
}
