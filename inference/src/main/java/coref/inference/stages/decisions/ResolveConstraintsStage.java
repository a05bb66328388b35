package coref.inference.stages.decisions;

import coref.inference.dataflow.Counters;
import coref.inference.dataflow.Exchange;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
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
 * Judges the decisions on the summoned mentions, and gives each of those its {@link
 * RegroupRequest}.
 */
record ResolveConstraintsStage() implements Stage {
  private static final String LOST =
      "One of its mentions was lost. Make it again after sending the mention.";

  /** A decision that stands, without the bulk of its verdict. */
  private record ActiveDecision(long key, long ticket, Decision decision) {}

  @Override
  public void run(Shard shard, Exchange mail, Counters tally) {
    List<LocatedMention> mentions = LocatedMention.receive(mail);
    DecisionStoreWriter clerk = new DecisionStoreWriter(shard, tally);
    mail.each(DecisionStages.MISSING, (docket, in) -> revokeAllOn(in.string(), clerk));
    List<String> ids = new ArrayList<>(mentions.stream().map(LocatedMention::id).toList());
    mail.each(DecisionStages.QUARANTINED, (docket, in) -> ids.add(in.string()));
    List<ActiveDecision> standing = standingOn(ids, clerk.docket());
    ConstraintResolver judgement =
        new ConstraintResolver(mentions, standing.stream().map(ActiveDecision::decision).toList());
    Map<String, LongArrayList> ties = new LinkedHashMap<>();
    mentions.forEach(mention -> ties.put(mention.id(), new LongArrayList(1)));
    for (ActiveDecision one : standing) {
      Decision decision = one.decision;
      DecisionState before = clerk.docket().verdict(one.key);
      DecisionState after =
          before.judged(judgement.isInForce(decision), judgement.against(decision));
      if (!after.equals(before)) {
        clerk.replace(one.key, before, after);
      }
      for (String mention : decision.mentions()) {
        if (after.inForce() && ties.containsKey(mention)) {
          ties.get(mention).add(decision.tie(mention));
        }
      }
    }
    sendOrders(mentions, judgement, ties, mail);
  }

  /** No export would verify while a decision stands on a mention that it does not have. */
  private static void revokeAllOn(String missing, DecisionStoreWriter clerk) {
    for (ActiveDecision one : standingOn(List.of(missing), clerk.docket())) {
      DecisionState before = clerk.docket().verdict(one.key);
      Attribution signature =
          new Attribution(before.lastMade(), before.made().time(), "coref", LOST);
      DecisionState after = before.after(new DecisionEvent(one.decision, true, signature));
      clerk.replace(one.key, before, after.judged(false, List.of()));
    }
  }

  /** The oldest first. */
  private static List<ActiveDecision> standingOn(List<String> mentions, DecisionStore docket) {
    Map<Long, ActiveDecision> found = new LinkedHashMap<>();
    for (String mention : mentions) {
      for (long key : docket.keysOn(mention)) {
        DecisionState verdict = docket.verdict(key);
        if (verdict.stands() && verdict.decision().mentions().contains(mention)) {
          found.putIfAbsent(
              key, new ActiveDecision(key, verdict.made().ticket(), verdict.decision()));
        }
      }
    }
    List<ActiveDecision> standing = new ArrayList<>(found.values());
    standing.sort(Comparator.comparingLong(ActiveDecision::ticket));
    return standing;
  }

  /** An entity has one owner, so groups that draw on the same entity have the same host. */
  private static void sendOrders(
      List<LocatedMention> mentions,
      ConstraintResolver judgement,
      Map<String, LongArrayList> ties,
      Exchange mail) {
    UnionFind hosts = new UnionFind(mentions.size());
    Long2IntMap entities = new Long2IntLinkedOpenHashMap();
    for (int i = 0; i < mentions.size(); i++) {
      entities.putIfAbsent(mentions.get(i).entity(), i);
      hosts.join(i, entities.get(mentions.get(i).entity()));
      hosts.join(i, judgement.groupOf(i));
    }
    for (int i = 0; i < mentions.size(); i++) {
      LocatedMention mention = mentions.get(i);
      long host = mentions.get(hosts.root(i)).entity();
      long[] ends = ties.get(mention.id()).toLongArray();
      new RegroupRequest(mention.handle(), ends, judgement.groupOf(i), host).send(mail);
      if (entities.get(mention.entity()) == i) {
        new RegroupRequest.EntityRequest(mention.entity(), host).send(mail);
      }
    }
  }
}
