package coref.distributor;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.KeyRange;
import coref.dataflow.Report;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.inference.schema.QuarantineEntry;
import coref.inference.stages.admission.MentionInput;
import java.util.LongSummaryStatistics;

/**
 * Counts a source's items and the pending mentions in a range, and finds their least and greatest
 * key. It looks at nothing but ids, so no mention's text can make it fail.
 */
record CountInputStage(MentionInput input, KeyRange pending, long retryRequests) implements Stage {
  private static final Report<LongSummaryStatistics> KEYS =
      Report.of(
          "input_keys",
          (keys, out) -> out.varint(keys.getCount()).fixed64(keys.getMin()).fixed64(keys.getMax()),
          in -> new LongSummaryStatistics(in.varint(), in.fixed64(), in.fixed64(), 0));

  /** How many items there are, and the narrowest range that holds them all. */
  record Result(long items, KeyRange keys) {}

  Result runOn(Workers workers) {
    LongSummaryStatistics all = new LongSummaryStatistics();
    workers.run(this).reports(KEYS).forEach(all::combine);
    return new Result(
        all.getCount(),
        all.getCount() == 0 ? KeyRange.NONE : KeyRange.around(all.getMin(), all.getMax()));
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    LongSummaryStatistics keys = new LongSummaryStatistics();
    input.read(
        shard.index(),
        shard.sharding().shards(),
        mention -> keys.accept(MentionInput.keyOf(mention)),
        event -> keys.accept(MentionInput.keyOf(event)));
    if (!pending.equals(KeyRange.NONE)) {
      QuarantineEntry.forEachPending(shard, pending, retryRequests, keys);
    }
    counters.report(KEYS, keys);
  }
}
