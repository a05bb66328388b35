package coref.inference.rounds;

import coref.inference.rows.Quarantined;
import coref.inference.rows.Tables;
import coref.inference.stage.KeyRange;
import coref.inference.stage.Mail;
import coref.inference.stage.Rows;
import coref.inference.stage.Shard;
import coref.inference.stage.Stage;
import coref.inference.stage.Table;
import coref.inference.stage.Tally;
import coref.model.ByteReader;
import coref.model.Mention;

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
