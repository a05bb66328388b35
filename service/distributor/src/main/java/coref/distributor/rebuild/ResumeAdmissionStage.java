package coref.distributor.rebuild;

import static coref.inference.schema.InferenceTables.MENTIONS;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.distributor.backup.ArrivalOrder;
import coref.distributor.rebuild.OlderRecords.OlderSnapshot;
import coref.inference.schema.IndexTables;
import coref.inference.schema.LossList;
import coref.inference.stages.admission.SentBody;
import coref.inference.stages.replay.PastVerdicts;
import coref.inference.stages.replay.ResumedAdmission;
import coref.inference.stages.replay.ResumedAdmission.Baseline;
import coref.store.compaction.SurvivingRows;
import coref.store.snapshot.Segment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Admits the replayed mentions to the records that were rewritten, and tells {@link
 * ResumedAdmission} how old each surviving row is. It leaves a part of a {@link LossList} as a
 * note.
 *
 * @param older as {@link OlderRecords#snapshots} gives them
 * @param gaplessUpTo the last {@link ArrivalOrder} before which the log lacks nothing, or {@link
 *     Long#MAX_VALUE}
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
  public Channels channels() {
    return new Channels().reads(SentBody.CHANNEL);
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    if (!rewritten.records().containsKey(shard.index())) {
      // The parties of a filing are all replayed, since any may belong on a damaged shard.
      exchange.forEach(SentBody.CHANNEL, (key, intact) -> {});
      return;
    }
    LossList list = new LossList();
    try (SurvivingRows rows = rewritten.open(shard.index())) {
      ResumedAdmission admission =
          new ResumedAdmission(
              shard,
              handle -> baseline(rows, shard.index(), handle),
              ArrivalOrder::isInexact,
              gaplessUpTo,
              new PastVerdicts(
                  shard,
                  ArrivalOrder.endOf(lastEpochOfOtherRule),
                  rows.hasHoles(IndexTables.MENTION_LOG) ? Long.MAX_VALUE : loggedSince,
                  ArrivalOrder::epochOf,
                  /* isSalvaged= */ false),
              list,
              rewritten.listsSurvivors(rows));
      exchange.forEachKey(SentBody.CHANNEL, admission::admit);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    list.addTo(counters);
  }

  private Optional<Baseline> baseline(SurvivingRows rows, int shard, long handle) {
    Optional<Long> hole = rows.holeAbove(MENTIONS, handle);
    // The id's other bodies lie anywhere in its bucket.
    List<Segment> lost =
        rewritten.records().get(shard).stream()
            .filter(it -> older.containsKey(it.blob()) && hole.orElse(it.blob()) == it.blob())
            .filter(it -> it.firstKey() <= Sharding.colocatedKey(handle, -1))
            .filter(it -> it.lastKey() >= Sharding.colocatedKey(handle, 0))
            .toList();
    if (lost.isEmpty()) {
      return Optional.empty();
    }
    return lost.stream()
        .filter(it -> it.firstKey() <= handle && handle <= it.lastKey())
        .flatMap(it -> older.get(it.blob()).stream())
        .filter(it -> it.isIntactAt(handle))
        .findFirst()
        .map(
            it ->
                new Baseline(
                    ArrivalOrder.endOf(it.epoch()),
                    (table, key) -> rows.rowIn(it.intact(), table, key),
                    hole.isPresent()))
        .or(() -> Optional.of(new Baseline(0, (table, key) -> null, hole.isPresent())));
  }
}
