package coref.distributor.rebuild;

import coref.dataflow.Channel;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.inference.schema.Assignment;
import coref.inference.schema.EntityIds;
import coref.inference.schema.IndexTables;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.LossList;
import coref.query.index.EntityProfile;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Set;

/**
 * Lists what entities have lost whose own rows are lost too. The query index still has their sizes,
 * which it compares with the repaired assignments.
 */
final class EntityLosses {
  /** Counts the listed mentions. Some may survive in other entities. */
  static final String MISSING = "missing_members";

  /** One message to an entity for each mention that it still has. */
  private static final Channel<Void> SURVIVING_MEMBERS = Channel.ofKeys("surviving_members");

  private EntityLosses() {}

  /** For the entities of these shards, which have to have their profiles. */
  static Counters list(Workers workers, int generation, Set<Integer> homes) {
    workers.run(new CountMembersStage(generation, homes));
    return workers.run(new CompareSizesStage(homes));
  }

  private record CountMembersStage(int generation, Set<Integer> homes) implements Stage {
    @Override
    public Channels channels() {
      return new Channels().sends(SURVIVING_MEMBERS);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      shard.scan(
          InferenceTables.of(generation).assignments(),
          (handle, row) -> {
            long entity = Assignment.fromRow(row).entity();
            if (homes.contains(shard.sharding().shardOf(entity))) {
              exchange.send(SURVIVING_MEMBERS, entity);
            }
            return !homes.isEmpty();
          });
    }
  }

  private record CompareSizesStage(Set<Integer> homes) implements Stage {
    @Override
    public Channels channels() {
      return new Channels().reads(SURVIVING_MEMBERS);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      if (!homes.contains(shard.index())) {
        return;
      }
      Long2LongOpenHashMap left = new Long2LongOpenHashMap();
      exchange.forEach(SURVIVING_MEMBERS, (entity, none) -> left.addTo(entity, 1));
      LossList lost = new LossList();
      shard.scan(
          IndexTables.PROFILES,
          (entity, row) -> {
            long missing = EntityProfile.sizeIn(row) - left.get(entity);
            if (missing > 0) {
              lost.add("entity", EntityIds.format(entity), missing);
              counters.add(MISSING, missing);
            }
            return true;
          });
      lost.addTo(counters);
    }
  }
}
