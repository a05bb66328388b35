package coref.inference.rounds;

import coref.inference.rows.Members;
import coref.inference.stage.Mail;
import coref.inference.stage.Shard;
import coref.inference.stage.Sharding;
import coref.inference.stage.Stage;
import coref.inference.stage.Tally;
import coref.model.ByteReader;

/** The paper's placement, as a baseline: every entity goes to a random worker in every round. */
record Scatter(Context context) implements Stage {
  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    Outcomes.apply(context, shard, mail, tally);
    shard.scan(
        context.tables().entities(),
        (entity, row) -> {
          long owner = randomOwner(entity, context, shard.sharding());
          new Visit(entity, row, 0, 0, new long[0]).send(owner, mail);
          if (shard.sharding().shardOf(owner) != shard.index()) {
            tally.add(Counts.MOVED_MENTIONS, Members.readFrom(new ByteReader(row)).size());
          }
          return true;
        });
  }

  /** One key for each worker, so that it samples all that it gets together. */
  static long randomOwner(long key, Context context, Sharding sharding) {
    return sharding.firstKey(Math.floorMod(context.seed(key), sharding.shards()));
  }
}
