package coref.query.changelog;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.inference.schema.Assignment;
import coref.inference.schema.BucketLog;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MentionChange;
import coref.inference.schema.MentionLog;
import coref.inference.schema.ShardLookup;
import coref.store.changelog.ChangeLogState;

/**
 * Adds a pass's changes to the {@link MentionLog}.
 *
 * @param byEntity whether it sends them to the {@link EntityLog} too
 */
public record LogMentionsStage(int generation, long epoch, boolean onlyPass, boolean byEntity)
    implements Stage {
  @Override
  public Channels channels() {
    return byEntity ? new Channels().sends(EntityLog.PREFIXES) : new Channels();
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    ShardLookup lookup = new ShardLookup(shard, InferenceTables.of(generation));
    BucketLog.Appender log = new BucketLog.Appender(MentionLog.ROWS, shard, epoch, onlyPass);
    EntityLog.Sender entities = new EntityLog.Sender(exchange, shard.sharding());
    shard.scan(
        InferenceTables.CHANGES,
        (handle, row) -> {
          MentionChange change = MentionChange.fromRow(row);
          long was = Assignment.entityOf(change.before());
          long now = Assignment.entityOf(lookup.assignment(handle));
          boolean replaced = change.replaced() != null;
          if (was != now || replaced) {
            new MentionLog.Entry(handle, epoch, was, replaced).writeTo(log.entryFor(handle));
          }
          if (byEntity && was != now) {
            entities.send(was, handle);
          }
          if (byEntity && (was != now || replaced)) {
            entities.send(now, handle);
          }
          if (replaced) {
            counters.add(ChangeLogState.REPLACED, 1);
          }
          return true;
        });
    log.flush();
  }
}
