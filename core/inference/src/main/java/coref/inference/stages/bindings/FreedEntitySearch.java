package coref.inference.stages.bindings;

import coref.dataflow.Channel;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.inference.schema.Assignment;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.Redirect;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;

/**
 * Has the epoch after a {@link BindingRepair} search the entities of the decisions that have ended
 * in it, so that the evidence decides again. No binding may be left to name them, so it goes by
 * their ids, and by the assignments for whether those are still in use.
 */
final class FreedEntitySearch {
  static final Channel<Void> REQUESTS = Channel.ofKeys("freed_entities");

  private static final Channel<long[]> ANNOUNCED_IDS = Channel.ofLongs("announced_ids");

  private static final Channel<Void> IDS_IN_USE = Channel.ofKeys("ids_in_use");

  private FreedEntitySearch() {}

  /** From the stage before {@link #run}. The id may be retired, or have lost all its mentions. */
  static void request(long entity, Exchange exchange) {
    exchange.send(REQUESTS, entity);
  }

  static void run(Workers workers, int generation) {
    workers.run(new AnnounceStage());
    workers.run(new FindAssignedStage(generation));
    workers.run(new UnsettleStage());
  }

  private record AnnounceStage() implements Stage.MailDriven {
    @Override
    public Channels channels() {
      return new Channels().reads(REQUESTS).sends(ANNOUNCED_IDS);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      LongSet ids = new LongOpenHashSet();
      exchange.forEach(
          REQUESTS,
          (entity, none) -> {
            ids.add(entity);
            Redirect redirect = Redirect.of(shard, entity);
            ids.addAll(redirect == null ? List.of() : redirect.entities());
          });
      for (int other = 0; other < shard.sharding().shards() && !ids.isEmpty(); other++) {
        exchange.send(ANNOUNCED_IDS, shard.sharding().firstKey(other), ids.toLongArray());
      }
    }
  }

  private record FindAssignedStage(int generation) implements Stage.MailDriven {
    @Override
    public Channels channels() {
      return new Channels().reads(ANNOUNCED_IDS).sends(IDS_IN_USE);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      LongSet wanted = new LongOpenHashSet();
      exchange.forEach(ANNOUNCED_IDS, (key, ids) -> wanted.addAll(new LongOpenHashSet(ids)));
      shard.scan(
          InferenceTables.of(generation).assignments(),
          (handle, row) -> {
            long entity = Assignment.fromRow(row).entity();
            if (wanted.remove(entity)) {
              exchange.send(IDS_IN_USE, entity);
            }
            return !wanted.isEmpty();
          });
    }
  }

  private record UnsettleStage() implements Stage.MailDriven {
    @Override
    public Channels channels() {
      return new Channels().reads(IDS_IN_USE);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      exchange.forEach(
          IDS_IN_USE, (entity, none) -> shard.put(InferenceTables.UNSETTLED, entity, new byte[0]));
    }
  }
}
