package coref.inference.stages.decisions;

import coref.dataflow.Channel;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ShardLookup;
import java.util.Arrays;

/**
 * Sends the decision store the epoch's decision events, and the ids of the decided mentions that it
 * revised, and of all that it erased.
 */
public record SendDecisionsStage() implements Stage {
  /** Above these bits a pending event's key says which reading found it, to keep their order. */
  private static final int PART_SHIFT = 32;

  static final Channel<DecisionEvent> EVENTS =
      Channel.of("decision_events", DecisionEvent::writeTo, DecisionEvent::readFrom);

  /** A decided mention that was revised or erased, and how many bindings it has. */
  record ReleasedMention(String id, int bindings) {
    static final Channel<ReleasedMention> CHANNEL =
        Channel.of(
            "released_mentions",
            (it, out) -> out.string(it.id).varint(it.bindings),
            in -> new ReleasedMention(in.string(), in.count()));
  }

  /** Keeps a decision event at the shard that read it, until the search is over. */
  public static void keep(DecisionEvent event, int part, Shard shard, Counters counters) {
    ByteWriter row = new ByteWriter();
    event.writeTo(row);
    long key =
        shard.sharding().firstKey(shard.index())
            + ((long) part << PART_SHIFT)
            + counters.get(DecisionStages.DECISION_EVENTS);
    shard.put(InferenceTables.PENDING_DECISIONS, key, row.toBytes());
    counters.add(DecisionStages.DECISION_EVENTS, 1);
  }

  @Override
  public Channels channels() {
    return new Channels().sends(EVENTS, ReleasedMention.CHANNEL, ErasedBindings.REPORTS);
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    shard.scan(
        InferenceTables.PENDING_DECISIONS,
        (key, row) -> {
          long part = (key - shard.sharding().firstKey(shard.index())) >>> PART_SHIFT;
          exchange.begin(EVENTS, DecisionStore.FIRST_KEY + part).raw(row, 0, row.length);
          return true;
        });
    ShardLookup lookup = new ShardLookup(shard, InferenceTables.of(0));
    shard.scan(
        InferenceTables.PREVIOUS_CONSTRAINTS,
        (handle, row) -> {
          if (MentionConstraints.current(shard, handle).length > 0) {
            return true; // It has its bindings back already.
          }
          long[] bindings = MentionConstraints.bindings(shard, handle);
          exchange.send(
              ReleasedMention.CHANNEL,
              DecisionStore.FIRST_KEY,
              new ReleasedMention(lookup.idAt(handle), bindings.length));
          if (bindings.length > 0 && lookup.isErased(handle)) {
            Arrays.stream(bindings).forEach(end -> ErasedBindings.report(end, exchange));
            shard.delete(InferenceTables.BINDINGS, handle);
          }
          return true;
        });
  }
}
