package coref.inference.stages.rounds;

import coref.inference.blocking.Candidate;
import coref.inference.blocking.Pair;
import coref.inference.context.Context;
import coref.inference.context.Counts;
import coref.inference.dataflow.Mail;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.dataflow.Tally;
import coref.inference.schema.Channels;
import coref.inference.schema.Tables;
import coref.inference.updates.Outcomes;
import coref.model.codec.ByteWriter;

/**
 * Applies the last outcomes.
 *
 * @param carry whether the pairs that no round has scored are kept for the next epoch
 */
record Finish(Context context, boolean carry) implements Stage {
  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    Outcomes.apply(context, shard, mail);
    if (carry) {
      mail.byKey(
          Channels.PAIRS,
          Pair::read,
          (entity, pairs) -> {
            if (shard.get(context.tables().entities(), entity) != null) {
              long[] keys =
                  Candidate.best(pairs).stream().mapToLong(best -> best.keys()[0]).toArray();
              shard.put(Tables.RESTLESS, entity, new ByteWriter().longs(keys).toBytes());
              tally.add(Counts.RESTLESS, 1);
            }
          });
    }
  }
}
