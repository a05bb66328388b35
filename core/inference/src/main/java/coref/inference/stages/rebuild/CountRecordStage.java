package coref.inference.stages.rebuild;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.KeyRange;
import coref.dataflow.RowReader;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.Table;
import coref.dataflow.codec.ByteReader;
import coref.inference.context.CounterNames;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.LongMentions;
import coref.inference.schema.QuarantineEntry;
import coref.inference.stages.quarantine.UpdateQuarantineStage;
import coref.model.mentions.Mention;

/** Counts what the record holds. Ordinary epochs keep these counts by adding their changes. */
record CountRecordStage(long retryRequests) implements Stage {
  static final String SHARDS = "shards";

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    long[] mentions = {0};
    long[] companies = {0};
    shard.scan(
        InferenceTables.MENTIONS,
        (handle, row) -> {
          mentions[0]++;
          LongMentions.count(row, 1, counters);
          companies[0] += Mention.typeOf(new ByteReader(row)) == Mention.Type.COMPANY ? 1 : 0;
          return true;
        });
    counters.add(SHARDS, 1);
    counters.add(CounterNames.ADDED, mentions[0]);
    counters.add(CounterNames.COMPANIES, companies[0]);
    counters.add(CounterNames.CONFLICTS, count(shard, InferenceTables.CONFLICTS));
    counters.add(UpdateQuarantineStage.MENTIONS, count(shard, InferenceTables.QUARANTINE));
    QuarantineEntry.forEachPending(
        shard,
        KeyRange.ALL,
        retryRequests,
        handle -> counters.add(UpdateQuarantineStage.PENDING, 1));
    counters.add(CounterNames.UNSETTLED, count(shard, InferenceTables.UNSETTLED));
  }

  private static long count(RowReader shard, Table table) {
    long[] rows = {0};
    shard.scan(table, (key, row) -> ++rows[0] > 0);
    return rows[0];
  }
}
