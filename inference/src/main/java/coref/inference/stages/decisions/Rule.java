package coref.inference.stages.decisions;

import coref.inference.dataflow.Mail;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.dataflow.Tally;
import coref.inference.stages.decisions.Locate.Located;
import coref.inference.stages.decisions.Ruling.Signature;
import coref.model.Decision;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Judges the decisions on the summoned mentions, and gives each of those its {@link Order}. */
record Rule() implements Stage {
  private static final String LOST =
      "One of its mentions was lost. Make it again after sending the mention.";

  /** A decision that stands, without the bulk of its verdict. */
  private record Standing(long key, long ticket, Decision decision) {}

  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    List<Located> mentions = Located.receive(mail);
    Clerk clerk = new Clerk(shard, tally);
    mail.each(Decisions.MISSING, (docket, in) -> revokeAllOn(in.string(), clerk));
    List<String> ids = new ArrayList<>(mentions.stream().map(Located::id).toList());
    mail.each(Decisions.QUARANTINED, (docket, in) -> ids.add(in.string()));
    List<Standing> standing = standingOn(ids, clerk.docket());
    Judgement judgement =
        new Judgement(mentions, standing.stream().map(Standing::decision).toList());
    Map<String, LongArrayList> ties = new LinkedHashMap<>();
    mentions.forEach(mention -> ties.put(mention.id(), new LongArrayList(1)));
    for (Standing one : standing) {
      Decision decision = one.decision;
      Verdict before = clerk.docket().verdict(one.key);
      Verdict after = before.judged(judgement.isInForce(decision), judgement.against(decision));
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
  private static void revokeAllOn(String missing, Clerk clerk) {
    for (Standing one : standingOn(List.of(missing), clerk.docket())) {
      Verdict before = clerk.docket().verdict(one.key);
      Signature signature = new Signature(before.lastMade(), before.made().time(), "coref", LOST);
      Verdict after = before.after(new Ruling(one.decision, true, signature));
      clerk.replace(one.key, before, after.judged(false, List.of()));
    }
  }

  /** The oldest first. */
  private static List<Standing> standingOn(List<String> mentions, Docket docket) {
    Map<Long, Standing> found = new LinkedHashMap<>();
    for (String mention : mentions) {
      for (long key : docket.keysOn(mention)) {
        Verdict verdict = docket.verdict(key);
        if (verdict.stands() && verdict.decision().mentions().contains(mention)) {
          found.putIfAbsent(key, new Standing(key, verdict.made().ticket(), verdict.decision()));
        }
      }
    }
    List<Standing> standing = new ArrayList<>(found.values());
    standing.sort(Comparator.comparingLong(Standing::ticket));
    return standing;
  }

  /** An entity has one owner, so groups that draw on the same entity have the same host. */
  private static void sendOrders(
      List<Located> mentions, Judgement judgement, Map<String, LongArrayList> ties, Mail mail) {
    UnionFind hosts = new UnionFind(mentions.size());
    Long2IntMap entities = new Long2IntLinkedOpenHashMap();
    for (int i = 0; i < mentions.size(); i++) {
      entities.putIfAbsent(mentions.get(i).entity(), i);
      hosts.join(i, entities.get(mentions.get(i).entity()));
      hosts.join(i, judgement.groupOf(i));
    }
    for (int i = 0; i < mentions.size(); i++) {
      Located mention = mentions.get(i);
      long host = mentions.get(hosts.root(i)).entity();
      long[] ends = ties.get(mention.id()).toLongArray();
      new Order(mention.handle(), ends, judgement.groupOf(i), host).send(mail);
      if (entities.get(mention.entity()) == i) {
        new Order.Escort(mention.entity(), host).send(mail);
      }
    }
  }
}
