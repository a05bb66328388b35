package coref.inference.rounds;

import coref.inference.rows.Tables;
import coref.inference.stage.Mail;
import coref.inference.stage.Shard;
import coref.inference.stage.Stage;
import coref.inference.stage.Tally;
import coref.model.ByteWriter;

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
