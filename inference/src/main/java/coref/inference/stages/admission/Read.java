package coref.inference.stages.admission;

import coref.inference.context.OverflowException;
import coref.inference.dataflow.Mail;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Sharding;
import coref.inference.dataflow.Stage;
import coref.inference.dataflow.Tally;
import coref.inference.dataflow.Workers;
import coref.inference.schema.Channels;
import coref.inference.schema.Lookup;
import coref.inference.stages.decisions.Decisions;
import coref.inference.stages.decisions.Submit;
import coref.inference.stages.fitting.CountBearers;
import coref.model.codec.ByteWriter;

/** Sends each mention of the source to the shard of its id. */
public record Read(Source source, long taskBytes, CountBearers.Watch watch) implements Stage {
  /** About what a ruling may bring to one shard: two mentions and their entities. */
  private static final long RULING_BYTES = 8 << 10;

  public static final String READ = "read";

  /** Runs the stage, whose tally says how many mentions are on their way. */
  public Tally runOn(Workers workers) {
    Tally tally = workers.run(this);
    if (tally.get(Decisions.RULINGS) > Math.max(1, taskBytes / RULING_BYTES)) {
      throw new OverflowException(tally.get(Decisions.RULINGS) + " rulings are for one shard");
    }
    return tally;
  }

  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    Sharding sharding = shard.sharding();
    ByteWriter body = new ByteWriter();
    long[] read = {0};
    CountBearers.Sender uses = watch == null ? null : watch.sender();
    source.read(
        shard.index(),
        sharding.shards(),
        mention -> {
          long key = Lookup.keyOf(mention.id());
          mention.writeTo(body.clear());
          mail.post(Channels.MENTIONS, key).bytes(body);
          read[0]++;
          if (uses != null) {
            uses.offer(key, mention);
          }
        },
        ruling -> {
          Submit.keep(ruling, shard, tally);
          if (source.recovery() != null && source.recovery().quarantines()) {
            UpdateQuarantine.sendMentionsOf(ruling, mail);
          }
        });
    if (uses != null) {
      uses.send(mail);
    }
    tally.add(READ, read[0]);
  }
}
