package coref.inference.rounds;

import coref.inference.stage.Mail;
import coref.inference.stage.Shard;
import coref.inference.stage.Sharding;
import coref.inference.stage.Stage;
import coref.inference.stage.Tally;

/** The paper's placement, as a baseline: every entity goes to a random worker in every round. */
record Scatter(Context context) implements Stage {
  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    Outcomes.apply(context, shard, mail);
    shard.scan(
        context.tables().entities(),
        (entity, row) -> {
          long owner = randomOwner(entity, context, shard.sharding());
          new Visit(entity, row, new long[0], 0, new long[0]).travel(owner, shard, mail, tally);
          return true;
        });
  }

  /** One key for each worker, so that it samples all that it gets together. */
  static long randomOwner(long key, Context context, Sharding sharding) {
    return sharding.firstKey(Math.floorMod(context.seed(key), sharding.shards()));
  }
}
