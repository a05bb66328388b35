package coref.distributor.rebuild;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.Table;
import coref.dataflow.Workers;
import coref.inference.schema.IndexTables;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.LossList;
import coref.inference.schema.ShardLookup;
import coref.model.mentions.Mention;
import coref.store.compaction.LostSegment;
import coref.store.compaction.SurvivingRowRewriter;
import coref.store.compaction.SurvivingRows;
import coref.store.lsm.SegmentCache;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import coref.store.worker.TaskEnvironment;
import coref.store.worker.WriteSegmentsStage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Writes the record of some shards anew. Each reports its segments, and a part of a {@link
 * LossList}.
 *
 * @param records the segments of each shard that is rewritten, oldest first
 * @param lost the blobs among those that cannot be read
 * @param omitted tables that are left out
 * @param logIsWhole whether the log that is replayed next has every body that the lost blobs added
 */
record RewriteRecordStage(
    long epoch,
    Map<Integer, List<Segment>> records,
    Map<Long, LostSegment> lost,
    Set<Table> omitted,
    boolean logIsWhole)
    implements Stage {
  /** The list passes through the distributor's memory. */
  private static final long MAX_LISTED = 2_000_000;

  /** For each shard, the segments that replace its record, or none if it is not rewritten. */
  List<List<Segment>> runOn(Workers workers) {
    return WriteSegmentsStage.rewrittenStacks(workers.run(this));
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {

    SegmentCache folder = TaskEnvironment.current().segments();
    try (SurvivingRows rows = open(shard.index())) {
      counters.report(
          WriteSegmentsStage.REWRITTEN,
          SurvivingRowRewriter.rewrite(
              rows, TableFamily.RECORD, folder, epoch, shard.sharding(), shard.index()));
      counters.report(LossList.PARTS, listInDoubt(rows, shard.index()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** It has to be called in a task. */
  SurvivingRows open(int shard) throws IOException {
    return new SurvivingRows(
        records.getOrDefault(shard, List.of()),
        lost,
        omitted,
        TaskEnvironment.current().segments());
  }

  /** Whether it lists each mention that a lost row may have replaced. If not, the log tells. */
  boolean listsSurvivors(SurvivingRows rows) {
    return !logIsWhole || rows.hasUnidentifiedFile();
  }

  private byte[] listInDoubt(SurvivingRows rows, int shard) {
    LossList list = new LossList();
    long most = MAX_LISTED / Math.max(1, records.size());
    long[] found = {0};
    if (listsSurvivors(rows)) {
      rows.scanInDoubt(
          InferenceTables.MENTIONS,
          (handle, body) -> {
            if (found[0]++ < most) {
              Mention mention = ShardLookup.mentionOf(body);
              list.add("maybe-older", mention.id(), mention.revision());
            }
            return true;
          });
    }
    if (found[0] > most) {
      list.add("more-maybe-older", shard, found[0] - most);
    }
    if (rows.hasHoles(InferenceTables.REDIRECTS)) {
      list.add("redirects", shard);
    }
    if (rows.hasHoles(InferenceTables.SUPERSEDED) || rows.hasHoles(InferenceTables.CONFLICTS)) {
      list.add("old-bodies", shard);
    }
    if (listsSurvivors(rows) && rows.hasHoles(InferenceTables.WITHDRAWALS)) {
      list.add("withdrawals", shard);
    }
    if (rows.hasHoles(IndexTables.HISTORY)) {
      list.add("changes", shard);
    }
    return list.toBytes();
  }
}
