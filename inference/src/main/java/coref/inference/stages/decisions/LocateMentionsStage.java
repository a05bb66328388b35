package coref.inference.stages.decisions;

import coref.inference.dataflow.Counters;
import coref.inference.dataflow.Exchange;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.schema.Assignment;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MessageChannels;
import coref.inference.schema.ShardLookup;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.List;

/** Tells the decision store the type and the entity of each mention that is being rechecked. */
record LocateMentionsStage(int generation) implements Stage {
  record LocatedMention(String id, long handle, boolean person, long entity) {
    static List<LocatedMention> receive(Exchange exchange) {
      List<LocatedMention> all = new ArrayList<>();
      exchange.forEach(
          MessageChannels.LOCATED_MENTIONS,
          (storeKey, in) ->
              all.add(
                  new LocatedMention(in.string(), in.fixed64(), in.varint() == 1, in.fixed64())));
      return all;
    }
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    ShardLookup lookup = new ShardLookup(shard, InferenceTables.of(generation));
    exchange.forEach(
        MessageChannels.MENTIONS_TO_LOCATE,
        (key, in) -> locate(in.string(), lookup, shard, exchange));
  }

  private static void locate(String id, ShardLookup lookup, Shard shard, Exchange exchange) {
    long handle = lookup.handleOf(id);
    Assignment assignment = lookup.assignment(handle);
    if (lookup.isErased(handle)) {
      exchange.send(MessageChannels.ERASED_MENTIONS, DecisionStore.FIRST_KEY).string(id);
    } else if (lookup.isQuarantined(handle)) {
      // It stays alone. The row of constraints has its decisions judged again when it is released.
      MentionConstraints.replace(shard, handle, new long[0]);
      exchange.send(MessageChannels.QUARANTINED_MENTIONS, DecisionStore.FIRST_KEY).string(id);
    } else if (assignment == null) {
      // A gateway lets no unknown mention through, but a salvage may have given this one up since.
      exchange.send(MessageChannels.MISSING_MENTIONS, DecisionStore.FIRST_KEY).string(id);
    } else {
      boolean person = lookup.mention(handle).type() == Mention.Type.PERSON;
      exchange
          .send(MessageChannels.LOCATED_MENTIONS, DecisionStore.FIRST_KEY)
          .string(id)
          .fixed64(handle)
          .varint(person ? 1 : 0)
          .fixed64(assignment.entity());
    }
  }
}
