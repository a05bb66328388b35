package coref.inference.stages.admission;

import coref.inference.context.ShardOverflowException;
import coref.inference.dataflow.Counters;
import coref.inference.dataflow.Exchange;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Sharding;
import coref.inference.dataflow.Stage;
import coref.inference.dataflow.Workers;
import coref.inference.schema.MessageChannels;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.decisions.DecisionStages;
import coref.inference.stages.decisions.SendDecisionsStage;
import coref.inference.stages.fitting.DetectCommonValuesStage;
import coref.model.codec.ByteWriter;

/** Sends each mention of the source to the shard of its id. */
public record ReadMentionsStage(
    MentionInput source, long taskBytes, DetectCommonValuesStage.ModelToCheck watch)
    implements Stage {
  /** About what a ruling may bring to one shard: two mentions and their entities. */
  private static final long RULING_BYTES = 8 << 10;

  public static final String READ = "read";

  /** Runs the stage, whose tally says how many mentions are on their way. */
  public Counters runOn(Workers workers) {
    Counters tally = workers.run(this);
    if (tally.get(DecisionStages.RULINGS) > Math.max(1, taskBytes / RULING_BYTES)) {
      throw new ShardOverflowException(
          tally.get(DecisionStages.RULINGS) + " rulings are for one shard");
    }
    return tally;
  }

  @Override
  public void run(Shard shard, Exchange mail, Counters tally) {
    Sharding sharding = shard.sharding();
    ByteWriter body = new ByteWriter();
    long[] read = {0};
    DetectCommonValuesStage.OccurrenceSender uses = watch == null ? null : watch.sender();
    source.read(
        shard.index(),
        sharding.shards(),
        mention -> {
          long key = ShardLookup.keyOf(mention.id());
          mention.writeTo(body.clear());
          mail.post(MessageChannels.MENTIONS, key).bytes(body);
          read[0]++;
          if (uses != null) {
            uses.offer(key, mention);
          }
        },
        ruling -> {
          SendDecisionsStage.keep(ruling, shard, tally);
          if (source.recovery() != null && source.recovery().quarantines()) {
            UpdateQuarantineStage.sendMentionsOf(ruling, mail);
          }
        });
    if (uses != null) {
      uses.send(mail);
    }
    tally.add(READ, read[0]);
  }
}
