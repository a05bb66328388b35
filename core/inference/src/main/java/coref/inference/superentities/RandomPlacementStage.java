package coref.inference.superentities;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.inference.context.RoundContext;
import coref.inference.updates.EntityUpdates;
import java.util.List;

/** The paper's placement, as a baseline: every entity goes to a random worker in every round. */
public record RandomPlacementStage(RoundContext context) implements Stage {
  @Override
  public Channels channels() {
    return EntityUpdates.APPLYING.sends(SuperEntityMember.CHANNEL);
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    EntityUpdates.apply(context, shard, exchange);
    shard.scan(
        context.tables().entities(),
        (entity, row) -> {
          long owner = randomOwner(entity, context, shard.sharding());
          new SuperEntityMember(entity, row, new long[0], 0, new long[0], List.of())
              .sendAndCount(owner, shard, exchange, counters);
          return true;
        });
  }

  /** One key for each worker, so that it samples all that it gets together. */
  public static long randomOwner(long key, RoundContext context, Sharding sharding) {
    return sharding.firstKey(Math.floorMod(context.seed(key), sharding.shards()));
  }
}
