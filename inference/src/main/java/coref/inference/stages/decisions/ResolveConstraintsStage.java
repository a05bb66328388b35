package coref.inference.stages.decisions;

import coref.inference.dataflow.Counters;
import coref.inference.dataflow.Exchange;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.schema.MessageChannels;
import coref.inference.stages.decisions.DecisionEvent.Attribution;
import coref.inference.stages.decisions.LocateMentionsStage.LocatedMention;
import coref.model.Decision;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Judges the decisions on the rechecked mentions, and gives each of those its {@link
 * RegroupRequest}.
 */
record ResolveConstraintsStage() implements Stage {
  private static final String LOST =
      "One of its mentions was lost. Make it again after sending the mention.";

  /** A decision that stands, without the bulk of its decision state. */
  private record ActiveDecision(long key, long ticket, Decision decision) {}

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    List<LocatedMention> mentions = LocatedMention.receive(exchange);
    DecisionStoreWriter writer = new DecisionStoreWriter(shard, counters);
    exchange.forEach(
        MessageChannels.ERASED_MENTIONS, (storeKey, in) -> writer.deleteAllOn(in.string()));
    exchange.forEach(
        MessageChannels.MISSING_MENTIONS, (storeKey, in) -> revokeAllOn(in.string(), writer));
    List<String> ids = new ArrayList<>(mentions.stream().map(LocatedMention::id).toList());
    exchange.forEach(MessageChannels.QUARANTINED_MENTIONS, (storeKey, in) -> ids.add(in.string()));
    List<ActiveDecision> standing = activeOn(ids, writer.store());
    List<Decision> decisions = standing.stream().map(ActiveDecision::decision).toList();
    ConstraintResolver resolver = new ConstraintResolver(mentions, decisions);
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
    sendRequests(mentions, resolver, constraints, exchange);
  }

  /** No export would verify while a decision stands on a mention that it does not have. */
  private static void revokeAllOn(String missing, DecisionStoreWriter writer) {
    for (ActiveDecision one : activeOn(List.of(missing), writer.store())) {
      DecisionState before = writer.store().state(one.key);
      Attribution attribution =
          new Attribution(before.lastMade(), before.made().time(), "coref", LOST);
      DecisionState after = before.apply(new DecisionEvent(one.decision, true, attribution));
      writer.replace(one.key, before, after.withOutcome(false, List.of()));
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

  /** An entity has one owner, so groups that draw on the same entity have the same center. */
  private static void sendRequests(
      List<LocatedMention> mentions,
      ConstraintResolver resolver,
      Map<String, LongArrayList> constraints,
      Exchange exchange) {
    UnionFind centers = new UnionFind(mentions.size());
    Long2IntMap entities = new Long2IntLinkedOpenHashMap();
    for (int i = 0; i < mentions.size(); i++) {
      entities.putIfAbsent(mentions.get(i).entity(), i);
      centers.union(i, entities.get(mentions.get(i).entity()));
      centers.union(i, resolver.groupOf(i));
    }
    for (int i = 0; i < mentions.size(); i++) {
      LocatedMention mention = mentions.get(i);
      long center = mentions.get(centers.find(i)).entity();
      long[] ends = constraints.get(mention.id()).toLongArray();
      new RegroupRequest(mention.handle(), ends, resolver.groupOf(i), center).send(exchange);
      if (entities.get(mention.entity()) == i) {
        new RegroupRequest.EntityRequest(mention.entity(), center).send(exchange);
      }
    }
  }
}
