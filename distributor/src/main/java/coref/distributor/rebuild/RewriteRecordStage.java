package coref.distributor.rebuild;

import coref.inference.dataflow.Counters;
import coref.inference.dataflow.Exchange;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.dataflow.Table;
import coref.inference.dataflow.Workers;
import coref.model.codec.ByteWriter;
import coref.store.compaction.SurvivingRowRewriter;
import coref.store.snapshot.Segment;
import coref.store.worker.TaskEnvironment;
import coref.store.worker.WriteSegmentsStage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Writes the record of some shards anew.
 *
 * @param records the segments of each shard that is rewritten, oldest first
 * @param lost the blobs among those that cannot be read
 * @param omitted tables that are left out
 */
record RewriteRecordStage(
    long epoch, Map<Integer, List<Segment>> records, Set<Long> lost, Set<Table> omitted)
    implements Stage {
  /** For each shard, the segments that replace its record, or none if it is not rewritten. */
  List<List<Segment>> runOn(Workers workers) {
    return WriteSegmentsStage.stacks(workers.run(this));
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    ByteWriter payload = new ByteWriter();
    try {
      Segment.write(
          SurvivingRowRewriter.rewrite(
              records.getOrDefault(shard.index(), List.of()),
              lost,
              omitted,
              TaskEnvironment.current().segments(),
              epoch,
              shard.sharding(),
              shard.index()),
          payload);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    counters.addPayload(payload.toBytes());
  }
}
