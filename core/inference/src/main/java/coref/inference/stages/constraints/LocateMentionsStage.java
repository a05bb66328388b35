package coref.inference.stages.constraints;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.codec.ByteReader;
import coref.inference.context.CounterNames;
import coref.inference.schema.Assignment;
import coref.inference.schema.EntityMembers;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MessageChannels;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.constraints.FindBoundStage.Holding;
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
    static LocatedMention read(ByteReader in) {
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
  public void run(Shard shard, Exchange exchange, Counters counters) {
    ShardLookup lookup = new ShardLookup(shard, InferenceTables.of(generation));
    exchange.forEach(
        MessageChannels.MENTIONS_TO_LOCATE,
        (key, in) -> locate(in.string(), MentionRole.read(in), lookup, shard, exchange, counters));
    Map<Holding, Long> counts = new LinkedHashMap<>();
    exchange.forEach(
        MessageChannels.BOUND_MENTIONS,
        (entity, in) -> counts.merge(Holding.read(in), in.varint(), Long::sum));
    counts.forEach(
        (holding, mentions) ->
            holding
                .writeTo(exchange.send(MessageChannels.BOUND_MENTIONS, DecisionStore.FIRST_KEY))
                .varint(mentions));
    exchange.forEachKey(
        MessageChannels.ENTITY_REQUESTS,
        in -> true,
        (entity, requests) -> {
          byte[] row = shard.get(lookup.tables().entities(), entity);
          exchange
              .send(MessageChannels.EXTRACTED_ENTITIES, DecisionStore.FIRST_KEY)
              .fixed64(entity)
              .varint(EntityMembers.readFrom(new ByteReader(row)).size())
              .varint(row.length);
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
      exchange.send(MessageChannels.ERASED_MENTIONS, DecisionStore.FIRST_KEY).string(id);
    } else if (assignment != null) {
      boolean quarantined = lookup.isQuarantined(handle);
      if (quarantined && role == MentionRole.REGROUPED) {
        // It stays alone. The row of constraints has its decisions judged again when it is
        // released.
        MentionConstraints.replace(shard, handle, new long[0]);
      }
      byte[] body = shard.get(InferenceTables.MENTIONS, handle);
      role.writeTo(exchange.send(MessageChannels.LOCATED_MENTIONS, DecisionStore.FIRST_KEY))
          .string(id)
          .fixed64(handle)
          .varint(isPerson(body) ? 1 : 0)
          .fixed64(assignment.entity())
          .longs(MentionConstraints.current(shard, handle))
          .varint(body.length)
          .longs(MentionConstraints.bindings(shard, handle))
          .varint(quarantined ? 1 : 0);
    } else if (role != MentionRole.BYSTANDER) {
      // A gateway lets no unknown mention through, but a salvage may have given this one up since.
      exchange.send(MessageChannels.MISSING_MENTIONS, DecisionStore.FIRST_KEY).string(id);
    }
  }
}
