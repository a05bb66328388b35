package coref.distributor.rebuild;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.Table;
import coref.dataflow.Workers;
import coref.store.compaction.SurvivingRowRewriter;
import coref.store.compaction.SurvivingRows;
import coref.store.lsm.SegmentCache;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import coref.store.worker.TaskEnvironment;
import coref.store.worker.WriteSegmentsStage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Writes all tables of some shards anew, but for the dropped ones: with no replaced or deleted row,
 * and with dictionaries that are made of their own rows.
 */
record RewriteShardsStage(long epoch, Map<Integer, List<Segment>> stacks, Set<Table> dropped)
    implements Stage {
  /** For each shard its new segments, or none if it is not rewritten. */
  List<List<Segment>> runOn(Workers workers) {
    return WriteSegmentsStage.rewrittenStacks(workers.run(this));
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    List<Segment> written = new ArrayList<>();
    if (stacks.containsKey(shard.index())) {
      for (TableFamily family : TableFamily.values()) {
        written.addAll(rewrite(shard, family));
      }
    }
    counters.report(WriteSegmentsStage.REWRITTEN, written);
  }

  private List<Segment> rewrite(Shard shard, TableFamily family) {
    List<Segment> stack =
        stacks.get(shard.index()).stream().filter(one -> one.family() == family).toList();
    SegmentCache folder = TaskEnvironment.current().segments();
    try (SurvivingRows rows = new SurvivingRows(stack, Map.of(), dropped, folder)) {
      return SurvivingRowRewriter.rewrite(
          rows, family, folder, epoch, shard.sharding(), shard.index());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
