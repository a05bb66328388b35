package coref.inference.stages.constraints;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.context.RoundContext;
import coref.inference.schema.Assignment;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MessageChannels;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.decisions.MentionConstraints;
import coref.inference.subentities.MoveUnit;
import coref.model.Summary;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Sends {@link GatherBoundStage} the entities of a {@link GatherPlan}, and the summaries of the
 * mentions that leave them. It reads a limited amount of text, and leaves the rest to further
 * steps.
 *
 * @param classes the payloads that {@link #requestClass} has added
 */
record SendHoldersStage(RoundContext context, List<byte[]> classes) implements Stage {
  /** One of the entities that are put together at the center's home. */
  record Target(long center, int number) {
    ByteWriter writeTo(ByteWriter out) {
      return out.fixed64(center).varint(number);
    }

    static Target read(ByteReader in) {
      return new Target(in.fixed64(), in.count());
    }
  }

  static void requestEntity(long entity, Target target, Exchange exchange) {
    target.writeTo(exchange.send(MessageChannels.ENTITY_REQUESTS, entity));
  }

  static void requestMention(long handle, Target target, Exchange exchange) {
    target.writeTo(exchange.send(MessageChannels.MENTION_REQUESTS, handle));
  }

  /** For the entity's mentions with just these bindings. Any shard may have some. */
  static void requestClass(LongList bindings, long entity, Target target, Counters counters) {
    counters.addPayload(
        target.writeTo(new ByteWriter().longs(bindings.toLongArray()).fixed64(entity)).toBytes());
  }

  static void excludeFromClass(long handle, Exchange exchange) {
    exchange.send(MessageChannels.BOUND_MENTIONS, handle);
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    exchange.forEach(
        MessageChannels.ENTITY_REQUESTS,
        (entity, in) -> {
          Target target = Target.read(in);
          exchange
              .send(MessageChannels.EXTRACTED_ENTITIES, target.center)
              .fixed64(entity)
              .bytes(shard.get(context.tables().entities(), entity))
              .varint(target.number);
        });
    ShardLookup lookup = new ShardLookup(shard, context.tables());
    long room = context.settings().movableBytes() / shard.sharding().shards();
    for (Long2ObjectMap.Entry<Target> leaving : leaving(lookup, exchange).long2ObjectEntrySet()) {
      if (room < 0) {
        counters.add(ConstraintStages.MOVES_LEFT, 1);
        break;
      }
      long handle = leaving.getLongKey();
      room -= shard.get(InferenceTables.MENTIONS, handle).length;
      Assignment at = lookup.assignment(handle);
      Summary summary = context.model().summarize(lookup.effectiveMention(handle));
      exchange
          .send(MessageChannels.EXTRACTED_MENTIONS, leaving.getValue().center)
          .fixed64(at.entity())
          .fixed64(handle)
          .fixed64(at.page())
          .bytes(MoveUnit.pack(summary.withConstraints(MentionConstraints.current(shard, handle))))
          .varint(leaving.getValue().number);
    }
  }

  /** By their handles. */
  private Long2ObjectMap<Target> leaving(ShardLookup lookup, Exchange exchange) {
    Long2ObjectMap<Target> leaving = new Long2ObjectLinkedOpenHashMap<>();
    exchange.forEach(
        MessageChannels.MENTION_REQUESTS, (handle, in) -> leaving.put(handle, Target.read(in)));
    LongSet excluded = new LongOpenHashSet();
    exchange.forEach(MessageChannels.BOUND_MENTIONS, (handle, in) -> excluded.add(handle));
    Map<LongList, Map<Long, Target>> wanted = new HashMap<>();
    for (byte[] request : classes) {
      ByteReader in = new ByteReader(request);
      wanted
          .computeIfAbsent(LongList.of(in.longs()), absent -> new HashMap<>())
          .put(in.fixed64(), Target.read(in));
    }
    if (!wanted.isEmpty()) {
      lookup
          .rows()
          .scan(
              InferenceTables.BINDINGS,
              (handle, row) -> {
                Map<Long, Target> byEntity =
                    wanted.get(FindBoundStage.sorted(new ByteReader(row).longs()));
                Target target =
                    byEntity == null ? null : byEntity.get(lookup.assignment(handle).entity());
                if (target != null && !excluded.contains(handle)) {
                  leaving.put(handle, target);
                }
                return true;
              });
    }
    return leaving;
  }
}
