package coref.query.changelog;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.inference.schema.BucketLog;
import coref.inference.schema.IndexTables;
import coref.inference.schema.MentionLog;
import coref.store.changelog.ChangeLogState;
import coref.store.changelog.Publication;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Provenance;
import java.util.List;

/**
 * Stores the summary of the epoch before, and deletes some of the log's expired rows.
 *
 * @param previous null if no such epoch was published, as before the restore of an export
 * @param expired the first epoch whose rows stay, or 0 if there are none to delete
 */
public record TrimChangeLogStage(EpochSummary previous, long expired) implements Stage {
  /** For each table, shard and pass. The rest waits for the next epoch. */
  private static final int MAX_DELETED_ROWS = 1 << 15;

  private static final List<BucketLog> LOGS =
      List.of(
          MentionLog.ROWS,
          EntityLog.ROWS,
          RedirectLog.ROWS,
          new BucketLog(IndexTables.EPOCH_SUMMARIES));

  /** For a pass of the epoch that is built on this snapshot. It needs no exchange of its own. */
  public static TrimChangeLogStage after(Manifest base, Publication publication) {
    Provenance provenance = base.provenance();
    boolean published =
        provenance.epochBefore(base.epoch() + 1) == base.epoch()
            || !provenance.inheritedEpochs().isEmpty();
    long readableBy = publication.of(base.epoch(), base.publishedAt()).orElse(base.publishedAt());
    return new TrimChangeLogStage(
        published ? EpochSummary.of(base, readableBy) : null, base.changeLog().firstEpochToKeep());
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    if (previous != null && shard.index() == 0) {
      shard.put(IndexTables.EPOCH_SUMMARIES, previous.epoch(), previous.toRow());
    }
    for (BucketLog log : LOGS) {
      if (!log.deleteBefore(shard, expired, MAX_DELETED_ROWS)) {
        counters.add(ChangeLogState.EXPIRED_LEFT, 1);
      }
    }
  }
}
