package coref.inference.stages.constraints;

import coref.dataflow.Channel;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.context.CounterNames;
import coref.inference.schema.Assignment;
import coref.inference.schema.EntityMembers;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.constraints.FindBoundStage.Holding;
import coref.inference.stages.constraints.FindBoundStage.HoldingCount;
import coref.inference.stages.decisions.DecisionStore;
import coref.inference.stages.decisions.MentionConstraints;
import coref.inference.stages.decisions.MentionRole;
import coref.model.mentions.Mention;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Tells the decision store the type, the entity and the constraints of each mention that it has
 * asked for, and passes on what {@link FindBoundStage} has found. {@link LocatedBatch} reads it
 * all.
 */
record LocateMentionsStage(int generation) implements Stage {
  static final Channel<String> ERASED_IDS = Channel.ofString("erased_ids");

  static final Channel<String> MISSING_IDS = Channel.ofString("missing_ids");

  /** An entity's mentions, and the length of its row. */
  record EntitySize(long entity, long mentions, long bytes) {
    static final Channel<EntitySize> CHANNEL =
        Channel.of(
            "entity_sizes",
            (it, out) -> out.fixed64(it.entity).varint(it.mentions).varint(it.bytes),
            in -> new EntitySize(in.fixed64(), in.varint(), in.varint()));
  }

  /** Its constraints are those that its entity has for it, and the bytes those of its text. */
  record LocatedMention(
      MentionRole role,
      String id,
      long handle,
      boolean person,
      long entity,
      long[] constraints,
      int bytes,
      long[] bindings,
      boolean quarantined) {
    static final Channel<LocatedMention> CHANNEL =
        Channel.of("located_mentions", LocatedMention::writeTo, LocatedMention::read);

    private void writeTo(ByteWriter out) {
      role.writeTo(out)
          .string(id)
          .fixed64(handle)
          .varint(person ? 1 : 0)
          .fixed64(entity)
          .longs(constraints)
          .varint(bytes)
          .longs(bindings)
          .varint(quarantined ? 1 : 0);
    }

    private static LocatedMention read(ByteReader in) {
      return new LocatedMention(
          MentionRole.read(in),
          in.string(),
          in.fixed64(),
          in.varint() == 1,
          in.fixed64(),
          in.longs(),
          in.count(),
          in.longs(),
          in.varint() == 1);
    }

    ConstraintResolver.Node node() {
      return new ConstraintResolver.Node(id, person, FindBoundStage.sorted(bindings.clone()));
    }

    boolean has(long[] wanted) {
      return new LongOpenHashSet(constraints).equals(new LongOpenHashSet(wanted));
    }
  }

  static boolean isPerson(byte[] body) {
    return Mention.typeOf(new ByteReader(body)) == Mention.Type.PERSON;
  }

  @Override
  public Channels channels() {
    return new Channels()
        .reads(
            MentionRole.LocateRequest.CHANNEL, HoldingCount.CHANNEL, FindBoundStage.SIZE_REQUESTS)
        .sends(LocatedMention.CHANNEL, HoldingCount.CHANNEL, EntitySize.CHANNEL)
        .sends(ERASED_IDS, MISSING_IDS);
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    ShardLookup lookup = new ShardLookup(shard, InferenceTables.of(generation));
    exchange.forEach(
        MentionRole.LocateRequest.CHANNEL,
        (key, request) -> locate(request.id(), request.role(), lookup, shard, exchange, counters));
    Map<Holding, Long> counts = new LinkedHashMap<>();
    exchange.forEach(
        HoldingCount.CHANNEL,
        (entity, count) -> counts.merge(count.holding(), count.mentions(), Long::sum));
    counts.forEach(
        (holding, mentions) ->
            exchange.send(
                HoldingCount.CHANNEL,
                DecisionStore.FIRST_KEY,
                new HoldingCount(holding, mentions)));
    exchange.forEachKey(
        FindBoundStage.SIZE_REQUESTS,
        (entity, requests) -> {
          byte[] row = shard.get(lookup.tables().entities(), entity);
          long mentions = EntityMembers.readFrom(new ByteReader(row)).size();
          exchange.send(
              EntitySize.CHANNEL,
              DecisionStore.FIRST_KEY,
              new EntitySize(entity, mentions, row.length));
        });
  }

  private static void locate(
      String id,
      MentionRole role,
      ShardLookup lookup,
      Shard shard,
      Exchange exchange,
      Counters counters) {
    long handle = lookup.handleOf(id);
    Assignment assignment = lookup.assignment(handle);
    if (role != MentionRole.BYSTANDER && lookup.isErased(handle)) {
      if (shard.get(InferenceTables.ERASING, handle) == null) {
        // The decision came after the erasure, perhaps after its purge, and its note is in the log.
        counters.add(CounterNames.RESENT_ERASED, 1);
      }
      exchange.send(ERASED_IDS, DecisionStore.FIRST_KEY, id);
    } else if (assignment != null || lookup.isWithdrawn(handle)) {
      // The decisions on a withdrawn mention wait as those on a quarantined one do.
      boolean quarantined = assignment == null || lookup.isQuarantined(handle);
      if (quarantined && role == MentionRole.REGROUPED) {
        // It stays alone. The row of constraints has its decisions judged again when it is
        // released.
        MentionConstraints.replace(shard, handle, new long[0]);
      }
      byte[] body = shard.get(InferenceTables.MENTIONS, handle);
      exchange.send(
          LocatedMention.CHANNEL,
          DecisionStore.FIRST_KEY,
          new LocatedMention(
              role,
              id,
              handle,
              body != null && isPerson(body),
              Assignment.entityOf(assignment),
              MentionConstraints.current(shard, handle),
              body == null ? 0 : body.length,
              MentionConstraints.bindings(shard, handle),
              quarantined));
    } else if (role != MentionRole.BYSTANDER) {
      // A gateway lets no unknown mention through, but a salvage may have given this one up since.
      exchange.send(MISSING_IDS, DecisionStore.FIRST_KEY, id);
    }
  }
}
