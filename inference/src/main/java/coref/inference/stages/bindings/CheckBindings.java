package coref.inference.stages.bindings;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.context.RoundContext;
import coref.inference.schema.EntityMembers;
import coref.inference.schema.MessageChannels;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.decisions.BindingQueue;
import coref.inference.stages.decisions.DecisionStore;
import coref.model.factors.Bindings;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * The three stages that tell {@link PlanGatheringStage} where the mentions of some decisions are.
 */
final class CheckBindings {
  private static final int BATCH_DECISIONS = 4096;

  private CheckBindings() {}

  /**
   * An entity that has so many mentions with this end.
   *
   * @param size of the entity
   * @param bytes of its row
   * @param quarantined whether it is a mention in quarantine, which stays alone
   */
  record Holding(long end, long entity, long mentions, long size, long bytes, boolean quarantined) {
    static Holding read(ByteReader in) {
      return new Holding(
          in.fixed64(), in.fixed64(), in.varint(), in.varint(), in.varint(), in.varint() == 1);
    }
  }

  private record Place(long end, long entity, boolean quarantined) {}

  /** Its payload has the decisions' numbers. */
  record TakeBatchStage() implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      long[] batch = new BindingQueue(shard).take(BATCH_DECISIONS);
      if (batch.length > 0) {
        counters.addPayload(new ByteWriter().longs(batch).toBytes());
      }
    }
  }

  /** Counts their mentions by entity. */
  @SuppressWarnings("ArrayRecordComponent")
  record FindBoundStage(RoundContext context, long[] batch) implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      ShardLookup lookup = new ShardLookup(shard, context.tables());
      Map<Place, Long> counts = new LinkedHashMap<>();
      BoundMentions.forEach(
          shard,
          new LongOpenHashSet(batch)::contains,
          (handle, end) ->
              counts.merge(
                  new Place(end, lookup.assignment(handle).entity(), lookup.isQuarantined(handle)),
                  1L,
                  Long::sum));
      counts.forEach(
          (place, mentions) ->
              exchange
                  .send(MessageChannels.BOUND_MENTIONS, place.entity)
                  .fixed64(place.end)
                  .varint(place.quarantined ? 1 : 0)
                  .varint(mentions));
    }
  }

  /**
   * Sends the decision store each {@link Holding}, and the ids of the mentions that are set apart.
   */
  @SuppressWarnings("ArrayRecordComponent")
  record MeasureHoldersStage(RoundContext context, long[] batch) implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      ShardLookup lookup = new ShardLookup(shard, context.tables());
      Map<Long, Map<Place, Long>> byEntity = new TreeMap<>();
      exchange.forEach(
          MessageChannels.BOUND_MENTIONS,
          (entity, in) ->
              byEntity
                  .computeIfAbsent(entity, absent -> new LinkedHashMap<>())
                  .merge(
                      new Place(in.fixed64(), entity, in.varint() == 1), in.varint(), Long::sum));
      byEntity.forEach(
          (entity, counts) -> {
            byte[] row = shard.get(context.tables().entities(), entity);
            long size = EntityMembers.readFrom(new ByteReader(row)).size();
            counts.forEach(
                (place, mentions) ->
                    exchange
                        .send(MessageChannels.BINDING_REPORTS, DecisionStore.FIRST_KEY)
                        .fixed64(place.end)
                        .fixed64(entity)
                        .varint(mentions)
                        .varint(size)
                        .varint(row.length)
                        .varint(place.quarantined ? 1 : 0));
          });
      LongSet different =
          LongOpenHashSet.toSet(Arrays.stream(batch).filter(number -> !Bindings.isOfSame(number)));
      if (!different.isEmpty()) {
        BoundMentions.forEach(
            shard,
            different::contains,
            (handle, end) -> {
              if (Bindings.isSetApart(end)) {
                exchange
                    .send(MessageChannels.BOUND_MENTIONS, DecisionStore.FIRST_KEY)
                    .fixed64(end)
                    .string(lookup.idAt(handle));
              }
            });
      }
    }
  }
}
