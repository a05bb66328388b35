package coref.inference.stages.decisions;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.context.CounterNames;
import coref.inference.schema.Assignment;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MessageChannels;
import coref.inference.schema.ShardLookup;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Tells the decision store the type and the entity of each mention that is being rechecked, and the
 * entity of each <em>bystander</em>: another mention that one of them is "different" from.
 */
record LocateMentionsStage(int generation) implements Stage {
  /** Its constraints are those that its entity has for it, and the bytes those of its text. */
  record LocatedMention(
      String id,
      long handle,
      boolean person,
      long entity,
      long[] constraints,
      int bytes,
      long[] bindings) {
    static List<LocatedMention> receive(Exchange exchange, Map<String, Long> bystanders) {
      List<LocatedMention> all = new ArrayList<>();
      exchange.forEach(
          MessageChannels.LOCATED_MENTIONS,
          (storeKey, in) -> {
            String id = in.string();
            long entity = in.fixed64();
            if (in.varint() == BYSTANDER) {
              bystanders.put(id, entity);
            } else {
              all.add(
                  new LocatedMention(
                      id,
                      in.fixed64(),
                      in.varint() == 1,
                      entity,
                      in.longs(),
                      in.count(),
                      in.longs()));
            }
          });
      return all;
    }
  }

  static final int RECHECKED = 0;
  static final int BYSTANDER = 1;

  static void ask(String id, int role, Exchange exchange) {
    exchange
        .send(MessageChannels.MENTIONS_TO_LOCATE, ShardLookup.keyOf(id))
        .string(id)
        .varint(role);
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    ShardLookup lookup = new ShardLookup(shard, InferenceTables.of(generation));
    exchange.forEach(
        MessageChannels.MENTIONS_TO_LOCATE,
        (key, in) -> locate(in.string(), in.count(), lookup, shard, exchange, counters));
  }

  private static ByteWriter reply(String id, Assignment assignment, int role, Exchange exchange) {
    return exchange
        .send(MessageChannels.LOCATED_MENTIONS, DecisionStore.FIRST_KEY)
        .string(id)
        .fixed64(assignment.entity())
        .varint(role);
  }

  private static void locate(
      String id, int role, ShardLookup lookup, Shard shard, Exchange exchange, Counters counters) {
    long handle = lookup.handleOf(id);
    Assignment assignment = lookup.assignment(handle);
    if (role == BYSTANDER) {
      if (assignment != null) {
        reply(id, assignment, role, exchange);
      }
    } else if (lookup.isErased(handle)) {
      if (shard.get(InferenceTables.ERASING, handle) == null) {
        // The decision came after the erasure, perhaps after its purge, and its note is in the log.
        counters.add(CounterNames.RESENT_ERASED, 1);
      }
      exchange.send(MessageChannels.ERASED_MENTIONS, DecisionStore.FIRST_KEY).string(id);
    } else if (lookup.isQuarantined(handle)) {
      // It stays alone. The row of constraints has its decisions judged again when it is released.
      MentionConstraints.replace(shard, handle, new long[0]);
      exchange.send(MessageChannels.QUARANTINED_MENTIONS, DecisionStore.FIRST_KEY).string(id);
    } else if (assignment == null) {
      // A gateway lets no unknown mention through, but a salvage may have given this one up since.
      exchange.send(MessageChannels.MISSING_MENTIONS, DecisionStore.FIRST_KEY).string(id);
    } else {
      byte[] body = shard.get(InferenceTables.MENTIONS, handle);
      reply(id, assignment, role, exchange)
          .fixed64(handle)
          .varint(Mention.typeOf(new ByteReader(body)) == Mention.Type.PERSON ? 1 : 0)
          .longs(MentionConstraints.current(shard, handle))
          .varint(body.length)
          .longs(MentionConstraints.bindings(shard, handle));
    }
  }
}
