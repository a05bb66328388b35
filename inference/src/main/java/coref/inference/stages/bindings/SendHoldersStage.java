package coref.inference.stages.bindings;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.inference.context.RoundContext;
import coref.inference.schema.Assignment;
import coref.inference.schema.EntityIds;
import coref.inference.schema.MessageChannels;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.bindings.PlanGatheringStage.Request;
import coref.inference.stages.decisions.MentionConstraints;
import coref.inference.subentities.MoveUnit;
import coref.model.Summary;
import coref.model.factors.Bindings;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Carries out the {@link Request}s. A mention that another decision names is always sent by itself
 * too, so that it cannot hold back the rest of its sub-entity.
 */
record SendHoldersStage(RoundContext context, List<byte[]> requests) implements Stage {
  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    Map<Long, Map<Long, Request>> bySame = new HashMap<>();
    LongSet sent = new LongOpenHashSet();
    for (Request request : requests.stream().map(Request::of).toList()) {
      if (!bySame.containsKey(request.same())
          && shard.sharding().shardOf(request.center()) == shard.index()) {
        exchange.send(MessageChannels.BINDING_REPORTS, request.center()).fixed64(request.same());
      }
      bySame
          .computeIfAbsent(request.same(), absent -> new HashMap<>())
          .put(request.entity(), request);
      if (shard.sharding().shardOf(request.entity()) == shard.index()
          && sent.add(request.entity())) {
        byte[] row = shard.get(context.tables().entities(), request.entity());
        exchange
            .send(MessageChannels.EXTRACTED_ENTITIES, request.center())
            .fixed64(request.entity())
            .bytes(row);
      }
    }
    ShardLookup lookup = new ShardLookup(shard, context.tables());
    LongSet extracted = new LongOpenHashSet();
    BoundMentions.forEach(
        shard,
        bySame::containsKey,
        (handle, end) -> {
          Assignment at = lookup.assignment(handle);
          Request request = bySame.get(Bindings.decisionOf(end)).get(at.entity());
          if (request == null || at.page() == EntityIds.NONE) {
            return;
          }
          long[] constraints = MentionConstraints.current(shard, handle);
          if ((request.extracts()
                  || (at.entity() != request.center() && BoundMentions.isNamed(constraints)))
              && extracted.add(handle)) {
            Summary summary =
                context
                    .model()
                    .summarize(lookup.effectiveMention(handle))
                    .withConstraints(constraints);
            exchange
                .send(MessageChannels.EXTRACTED_MENTIONS, request.center())
                .fixed64(at.entity())
                .fixed64(handle)
                .fixed64(at.page())
                .bytes(MoveUnit.pack(summary));
          }
        });
  }
}
