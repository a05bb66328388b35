package coref.inference.superentities;

import coref.inference.context.RoundContext;
import coref.inference.dataflow.Counters;
import coref.inference.dataflow.Exchange;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.schema.MessageChannels;
import java.util.Collections;
import java.util.List;

/**
 * Gives each entity with an edge to exactly one owner. Only its home decides, and it sends exactly
 * one visit: to the host of its strongest edge, or to itself if that edge leads here.
 *
 * <p>So a super-entity is a host and its visitors: a star, which cannot chain. The strongest edge
 * of any neighbourhood finds its host at home, so every round makes progress.
 */
public record FormSuperEntitiesStage(RoundContext context) implements Stage {
  @Override
  public void run(Shard shard, Exchange mail, Counters tally) {
    mail.byKey(
        MessageChannels.EDGES,
        CandidateEdge::read,
        (entity, edges) -> place(entity, edges, shard, mail, tally));
  }

  private void place(
      long entity, List<CandidateEdge> edges, Shard shard, Exchange mail, Counters tally) {
    CandidateEdge best = Collections.max(edges, CandidateEdge.WEAKEST_FIRST);
    boolean leaves = best.host() != entity && best.gain() > 0;
    edges.removeIf(edge -> edge.host() == entity || (leaves && edge.host() == best.host()));
    long[] otherKeys = CandidateEdge.firstKeys(edges);
    if (leaves) {
      byte[] row = shard.get(context.tables().entities(), entity);
      new SuperEntityMember(entity, row, best.keys(), best.gain(), otherKeys)
          .travel(best.host(), shard, mail, tally);
    } else {
      new SuperEntityMember(entity, new byte[0], new long[0], 0, otherKeys).send(entity, mail);
    }
  }
}
