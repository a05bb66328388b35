package coref.inference.stages.constraints;

import coref.dataflow.Channel;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Report;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.context.RoundContext;
import coref.inference.schema.Assignment;
import coref.inference.schema.EntityIds;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.decisions.MentionConstraints;
import coref.inference.subentities.MoveUnit;
import coref.inference.updates.SummaryRevision;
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
 * @param classes what {@link #requestClass} has reported
 */
record SendHoldersStage(RoundContext context, List<byte[]> classes) implements Stage {
  static final Report<byte[]> CLASSES = Report.ofBytes("requested_classes");

  static final Channel<Target> ENTITY_TARGETS =
      Channel.of("entity_targets", Target::writeTo, Target::read);
  static final Channel<Target> MENTION_TARGETS =
      Channel.of("mention_targets", Target::writeTo, Target::read);

  /** The mentions that do not move with their class. */
  static final Channel<Void> EXCLUSIONS = Channel.ofKeys("class_exclusions");

  /** One of the entities that are put together at the center's home. */
  record Target(long center, int number) {
    ByteWriter writeTo(ByteWriter out) {
      return out.fixed64(center).varint(number);
    }

    static Target read(ByteReader in) {
      return new Target(in.fixed64(), in.count());
    }
  }

  /** An entity, and the number of the one that the rest of it goes into. */
  record Holder(long id, byte[] row, int target) {
    static final Channel<Holder> CHANNEL =
        Channel.of(
            "gathered_holders",
            (it, out) -> out.fixed64(it.id).bytes(it.row).varint(it.target),
            in -> new Holder(in.fixed64(), in.bytes(), in.count()));
  }

  /** A mention that leaves its entity for the one with this number. */
  record Leaving(long entity, long handle, long page, byte[] summary, int target) {
    static final Channel<Leaving> CHANNEL =
        Channel.of(
            "gathered_mentions",
            (it, out) ->
                out.fixed64(it.entity)
                    .fixed64(it.handle)
                    .fixed64(it.page)
                    .bytes(it.summary)
                    .varint(it.target),
            in -> new Leaving(in.fixed64(), in.fixed64(), in.fixed64(), in.bytes(), in.count()));

    SummaryRevision removal() {
      return new SummaryRevision(true, handle, page, summary);
    }

    SummaryRevision addition() {
      return new SummaryRevision(false, handle, EntityIds.NONE, summary);
    }
  }

  static void requestEntity(long entity, Target target, Exchange exchange) {
    exchange.send(ENTITY_TARGETS, entity, target);
  }

  static void requestMention(long handle, Target target, Exchange exchange) {
    exchange.send(MENTION_TARGETS, handle, target);
  }

  /** For the entity's mentions with just these bindings. Any shard may have some. */
  static void requestClass(LongList bindings, long entity, Target target, Counters counters) {
    counters.report(
        CLASSES,
        target.writeTo(new ByteWriter().longs(bindings.toLongArray()).fixed64(entity)).toBytes());
  }

  static void excludeFromClass(long handle, Exchange exchange) {
    exchange.send(EXCLUSIONS, handle);
  }

  @Override
  public Channels channels() {
    return new Channels()
        .reads(ENTITY_TARGETS, MENTION_TARGETS, EXCLUSIONS)
        .sends(Holder.CHANNEL, Leaving.CHANNEL);
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    exchange.forEach(
        ENTITY_TARGETS,
        (entity, target) -> {
          byte[] row = shard.get(context.tables().entities(), entity);
          exchange.send(Holder.CHANNEL, target.center, new Holder(entity, row, target.number));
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
      byte[] packed =
          MoveUnit.pack(summary.withConstraints(MentionConstraints.current(shard, handle)));
      Target target = leaving.getValue();
      exchange.send(
          Leaving.CHANNEL,
          target.center,
          new Leaving(at.entity(), handle, at.page(), packed, target.number));
    }
  }

  /** By their handles. */
  private Long2ObjectMap<Target> leaving(ShardLookup lookup, Exchange exchange) {
    Long2ObjectMap<Target> leaving = new Long2ObjectLinkedOpenHashMap<>();
    exchange.forEach(MENTION_TARGETS, leaving::put);
    LongSet excluded = new LongOpenHashSet();
    exchange.forEach(EXCLUSIONS, (handle, none) -> excluded.add(handle));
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
                    byEntity == null
                        ? null
                        : byEntity.get(Assignment.entityOf(lookup.assignment(handle)));
                if (target != null && !excluded.contains(handle)) {
                  leaving.put(handle, target);
                }
                return true;
              });
    }
    return leaving;
  }
}
