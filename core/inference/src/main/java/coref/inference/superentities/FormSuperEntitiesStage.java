package coref.inference.superentities;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.inference.context.CounterNames;
import coref.inference.context.RoundContext;
import coref.inference.entities.StoredEntity;
import coref.inference.updates.SubEntityExpander;
import coref.inference.updates.SummaryRevision;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.Collections;
import java.util.List;

/**
 * Forms the super-entities, and so gives each entity with an edge to exactly one worker. Only the
 * entity's home shard decides, and it sends exactly one message: to the center of its strongest
 * edge, or to itself if it is that center.
 *
 * <p>So a super-entity is a star: a center and its satellites. Stars cannot chain into one large
 * component. The center of the strongest edge in any neighbourhood stays where it is, so every
 * round makes progress.
 *
 * <p>An entity that is being expanded stays too, so that no center is sent many expansions. It
 * looks for its edges again in the next round.
 *
 * <p>An entity that is too large to move stays, and marks some of its mentions for the center. The
 * next epoch transfers those, and the rest finds the center again, until it is small enough.
 */
public record FormSuperEntitiesStage(RoundContext context) implements Stage.MailDriven {
  @Override
  public Channels channels() {
    return new Channels()
        .reads(CandidateEdge.CHANNEL, SummaryRevision.CHANNEL)
        .sends(
            SuperEntityMember.CHANNEL,
            SubEntityExpander.PageMark.CHANNEL,
            SubEntityExpander.MENTION_MARKS);
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    Long2ObjectMap<List<SummaryRevision>> expansions = new Long2ObjectLinkedOpenHashMap<>();
    expansions.defaultReturnValue(List.of());
    exchange.forEachKey(SummaryRevision.CHANNEL, expansions::put);
    exchange.forEachKey(
        CandidateEdge.CHANNEL,
        (entity, edges) ->
            place(entity, edges, expansions.remove(entity), shard, exchange, counters));
    expansions.forEach((entity, expansion) -> stay(entity, new long[0], expansion, exchange));
  }

  private void place(
      long entity,
      List<CandidateEdge> edges,
      List<SummaryRevision> expansion,
      Shard shard,
      Exchange exchange,
      Counters counters) {
    CandidateEdge best = Collections.max(edges, CandidateEdge.WEAKEST_FIRST);
    boolean follows = best.center() != entity && best.gain() > 0 && expansion.isEmpty();
    boolean leaves = follows;
    edges.removeIf(edge -> edge.center() == entity || (follows && edge.center() == best.center()));
    long[] otherKeys = CandidateEdge.reprobeKeys(edges);
    byte[] row = leaves ? shard.get(context.tables().entities(), entity) : null;
    if (leaves && context.movesInSteps(entity, row)) {
      if (context.marks() != RoundContext.Marks.NONE) {
        StoredEntity large = context.entity(entity, row, context.model());
        long marked = SubEntityExpander.markForTransfer(large, best.center(), exchange);
        counters.add(CounterNames.TRANSFERRING, marked);
        counters.add(CounterNames.PAGES_MOVED, 1);
      }
      leaves = false;
      // It probes again after the step. Before that it would only find the same edges, for ever.
      otherKeys = new long[0];
    }
    if (leaves) {
      new SuperEntityMember(entity, row, best.keys(), best.gain(), otherKeys, List.of())
          .sendAndCount(best.center(), shard, exchange, counters);
    } else {
      stay(entity, otherKeys, expansion, exchange);
    }
  }

  private static void stay(
      long entity, long[] otherKeys, List<SummaryRevision> expansion, Exchange exchange) {
    new SuperEntityMember(entity, new byte[0], new long[0], 0, otherKeys, expansion)
        .send(entity, exchange);
  }
}
