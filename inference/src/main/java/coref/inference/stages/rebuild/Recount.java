package coref.inference.stages.rebuild;

import coref.inference.context.Counts;
import coref.inference.dataflow.KeyRange;
import coref.inference.dataflow.Mail;
import coref.inference.dataflow.Rows;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.dataflow.Table;
import coref.inference.dataflow.Tally;
import coref.inference.schema.Quarantined;
import coref.inference.schema.Tables;
import coref.inference.stages.admission.UpdateQuarantine;
import coref.model.codec.ByteReader;
import coref.model.mentions.Mention;

/** Counts what the record holds. Ordinary epochs keep these counts by adding their changes. */
record Recount(long retryRequests) implements Stage {
  static final String SHARDS = "shards";

  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    long[] mentions = {0};
    long[] companies = {0};
    shard.scan(
        Tables.MENTIONS,
        (handle, row) -> {
          mentions[0]++;
          companies[0] += Mention.typeOf(new ByteReader(row)) == Mention.Type.COMPANY ? 1 : 0;
          return true;
        });
    tally.add(SHARDS, 1);
    tally.add(Counts.ADDED, mentions[0]);
    tally.add(Counts.COMPANIES, companies[0]);
    tally.add(Counts.CONFLICTS, count(shard, Tables.CONFLICTS));
    tally.add(UpdateQuarantine.MENTIONS, count(shard, Tables.QUARANTINE));
    Quarantined.forEachPending(
        shard, KeyRange.ALL, retryRequests, handle -> tally.add(UpdateQuarantine.PENDING, 1));
    tally.add(Counts.RESTLESS, count(shard, Tables.RESTLESS));
  }

  private static long count(Rows shard, Table table) {
    long[] rows = {0};
    shard.scan(table, (key, row) -> ++rows[0] > 0);
    return rows[0];
  }
}
