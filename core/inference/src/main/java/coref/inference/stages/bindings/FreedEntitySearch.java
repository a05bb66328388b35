package coref.inference.stages.bindings;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.inference.schema.Assignment;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MessageChannels;
import coref.inference.schema.ShardLookup;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * Has the epoch after a {@link BindingRepair} search the entities of the decisions that have ended
 * in it, so that the evidence decides again. No binding may be left to name them, so it goes by
 * their ids, and by the assignments for whether those are still in use.
 */
final class FreedEntitySearch {
  private FreedEntitySearch() {}

  /** From the stage before {@link #run}. The id may be retired, or have lost all its mentions. */
  static void request(long entity, Exchange exchange) {
    exchange.send(MessageChannels.BOUND_MENTIONS, entity);
  }

  static void run(Workers workers, int generation) {
    workers.run(new AnnounceStage(generation));
    workers.run(new FindAssignedStage(generation));
    workers.run(new UnsettleStage());
  }

  private record AnnounceStage(int generation) implements Stage.MailDriven {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      ShardLookup lookup = new ShardLookup(shard, InferenceTables.of(generation));
      LongSet ids = new LongOpenHashSet();
      exchange.forEach(
          MessageChannels.BOUND_MENTIONS,
          (entity, in) -> {
            ids.add(entity);
            ids.add(lookup.successor(entity));
          });
      for (int other = 0; other < shard.sharding().shards() && !ids.isEmpty(); other++) {
        exchange
            .send(MessageChannels.BOUND_MENTIONS, shard.sharding().firstKey(other))
            .longs(ids.toLongArray());
      }
    }
  }

  private record FindAssignedStage(int generation) implements Stage.MailDriven {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      LongSet wanted = new LongOpenHashSet();
      exchange.forEach(
          MessageChannels.BOUND_MENTIONS,
          (key, in) -> wanted.addAll(new LongOpenHashSet(in.longs())));
      shard.scan(
          InferenceTables.of(generation).assignments(),
          (handle, row) -> {
            long entity = Assignment.fromRow(row).entity();
            if (wanted.remove(entity)) {
              exchange.send(MessageChannels.BOUND_MENTIONS, entity);
            }
            return !wanted.isEmpty();
          });
    }
  }

  private record UnsettleStage() implements Stage.MailDriven {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      exchange.forEach(
          MessageChannels.BOUND_MENTIONS,
          (entity, in) -> shard.put(InferenceTables.UNSETTLED, entity, new byte[0]));
    }
  }
}
