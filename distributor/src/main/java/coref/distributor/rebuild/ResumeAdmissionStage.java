package coref.distributor.rebuild;

import static coref.inference.schema.InferenceTables.MENTIONS;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.distributor.backup.ArrivalOrder;
import coref.distributor.rebuild.OlderRecords.OlderSnapshot;
import coref.inference.schema.IndexTables;
import coref.inference.schema.LossList;
import coref.inference.schema.MessageChannels;
import coref.inference.stages.admission.PastVerdicts;
import coref.inference.stages.admission.ResumedAdmission;
import coref.inference.stages.admission.ResumedAdmission.Baseline;
import coref.inference.stages.admission.SentBody;
import coref.store.compaction.SurvivingRows;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;

/**
 * Admits the replayed mentions to the records that were rewritten, and tells {@link
 * ResumedAdmission} how old each surviving row is. It leaves a part of a {@link LossList} as a
 * note.
 *
 * @param older as {@link OlderRecords#snapshots} gives them
 * @param gaplessUpTo the last {@link ArrivalOrder} before which the log lacks nothing
 * @param lastEpochOfOtherRule as {@link OlderRecords} gives it
 * @param loggedSince the log of changes had every epoch after this one
 */
record ResumeAdmissionStage(
    RewriteRecordStage rewritten,
    Map<Long, List<OlderSnapshot>> older,
    long gaplessUpTo,
    long lastEpochOfOtherRule,
    long loggedSince)
    implements Stage.MailDriven {
  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    LossList list = new LossList();
    try (SurvivingRows rows = rewritten.open(shard.index())) {
      ResumedAdmission admission =
          new ResumedAdmission(
              shard,
              handle -> rows.holeAbove(MENTIONS, handle).map(it -> baseline(rows, it, handle)),
              ArrivalOrder::isInexact,
              gaplessUpTo,
              ArrivalOrder.endOf(lastEpochOfOtherRule),
              new PastVerdicts(
                  shard,
                  rows.hasHoles(IndexTables.MENTION_LOG) ? Long.MAX_VALUE : loggedSince,
                  ArrivalOrder::epochOf),
              list);
      exchange.forEachKey(MessageChannels.MENTIONS, SentBody::readFrom, admission::admit);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    list.addTo(counters);
  }

  private Baseline baseline(SurvivingRows rows, long lostBlob, long handle) {
    return older.get(lostBlob).stream()
        .filter(it -> it.isIntactAt(handle))
        .findFirst()
        .map(
            it ->
                new Baseline(
                    ArrivalOrder.endOf(it.epoch()), rows.rowIn(it.intact(), MENTIONS, handle)))
        .orElse(new Baseline(0, null));
  }
}
