package coref.inference.rounds;

import coref.inference.decisions.Decisions;
import coref.inference.decisions.Submit;
import coref.inference.rows.Lookup;
import coref.inference.stage.Mail;
import coref.inference.stage.Shard;
import coref.inference.stage.Sharding;
import coref.inference.stage.Stage;
import coref.inference.stage.Tally;
import coref.inference.stage.Workers;
import coref.model.ByteWriter;
import java.util.Arrays;

/**
 * Sends each mention of the source to the shard of its id. Distinct ids spread evenly, so a shard
 * that is sent far more than its share is noticed here, before it has to fetch it all.
 *
 * @param watch what {@link CountBearers} is told, or null for nothing
 */
record Read(Source source, long mostBytes, CountBearers.Watch watch) implements Stage {
  /** About what a ruling may bring to one shard: two mentions and their entities. */
  private static final long RULING_BYTES = 8 << 10;

  static final String READ = "read";
  private static final String EXCESS = "excess for shard ";

  /** Runs the stage, whose tally says how many mentions are on their way. */
  Tally runOn(Workers workers) {
    Tally tally = workers.run(this);
    tally
        .sums()
        .forEach(
            (name, bytes) -> {
              if (name.startsWith(EXCESS) && bytes > mostBytes && tally.get(READ) > 1) {
                throw new OverflowException(bytes + " bytes of mentions are in " + name);
              }
            });
    if (tally.get(Decisions.RULINGS) > Math.max(1, mostBytes / RULING_BYTES)) {
      throw new OverflowException(tally.get(Decisions.RULINGS) + " rulings are for one shard");
    }
    return tally;
  }

  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    Sharding sharding = shard.sharding();
    ByteWriter body = new ByteWriter();
    long[] bytesTo = new long[sharding.shards()];
    long[] read = {0};
    CountBearers.Sender uses = watch == null ? null : watch.sender();
    source.read(
        shard.index(),
        sharding.shards(),
        mention -> {
          long key = Lookup.keyOf(mention.id());
          mention.writeTo(body.clear());
          mail.post(Channels.MENTIONS, key).bytes(body);
          bytesTo[sharding.shardOf(key)] += body.size();
          read[0]++;
          if (uses != null) {
            uses.offer(key, mention);
          }
        },
        ruling -> Submit.keep(ruling, shard, tally));
    if (uses != null) {
      uses.send(mail);
    }
    tally.add(READ, read[0]);
    long fair = (Arrays.stream(bytesTo).sum() + mostBytes / 2) / sharding.shards();
    for (int to = 0; to < bytesTo.length; to++) {
      if (bytesTo[to] > 2 * fair) {
        tally.add(EXCESS + to, bytesTo[to] - fair);
      }
    }
  }
}
