package coref.distributor;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.KeyRange;
import coref.dataflow.Report;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.dataflow.codec.Hashes;
import coref.inference.schema.QuarantineEntry;
import coref.inference.stages.admission.MentionInput;
import coref.inference.stages.admission.PartitionKey;
import java.util.LongSummaryStatistics;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;

/**
 * Counts a source's items and the pending mentions in a range, and finds their least and greatest
 * key. It looks at nothing but ids, so no mention's text can make it fail.
 */
record CountInputStage(MentionInput input, KeyRange pending, long retryRequests) implements Stage {
  private static final Report<LongSummaryStatistics> KEYS = rangeOf("input_keys");
  private static final Report<LongSummaryStatistics> FAMILIES = rangeOf("input_families");
  private static final Report<LongSummaryStatistics> ITEMS = rangeOf("input_items");

  /**
   * @param keys the narrowest range that holds all items
   * @param isDivisible whether repeated halving would part any two of them
   * @param isOneFamily whether they are all of one id or filing, so that most halvings part nothing
   */
  record Result(long items, KeyRange keys, boolean isDivisible, boolean isOneFamily) {}

  private static Report<LongSummaryStatistics> rangeOf(String name) {
    return Report.of(
        name,
        (keys, out) -> out.varint(keys.getCount()).fixed64(keys.getMin()).fixed64(keys.getMax()),
        in -> new LongSummaryStatistics(in.varint(), in.fixed64(), in.fixed64(), 0));
  }

  Result runOn(Workers workers) {
    Counters reports = workers.run(this);
    LongSummaryStatistics keys = combined(reports, KEYS);
    LongSummaryStatistics families = combined(reports, FAMILIES);
    LongSummaryStatistics items = combined(reports, ITEMS);
    return new Result(
        keys.getCount(),
        keys.getCount() == 0 ? KeyRange.NONE : KeyRange.around(keys.getMin(), keys.getMax()),
        items.getMin() < items.getMax(),
        families.getMin() == families.getMax());
  }

  private static LongSummaryStatistics combined(
      Counters reports, Report<LongSummaryStatistics> kind) {
    LongSummaryStatistics all = new LongSummaryStatistics();
    reports.reports(kind).forEach(all::combine);
    return all;
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    LongSummaryStatistics keys = new LongSummaryStatistics();
    LongSummaryStatistics families = new LongSummaryStatistics();
    LongSummaryStatistics items = new LongSummaryStatistics();
    LongSupplier place = () -> Hashes.of(shard.index(), keys.getCount());
    ObjLongConsumer<PartitionKey> count =
        (partition, key) -> {
          keys.accept(key);
          families.accept(partition.family());
          items.accept(partition.item());
        };
    input.read(
        shard.index(),
        shard.sharding().shards(),
        it -> count.accept(PartitionKey.of(it, place.getAsLong()), MentionInput.keyOf(it)),
        it -> count.accept(PartitionKey.ofDecision(place.getAsLong()), MentionInput.keyOf(it)));
    if (!pending.equals(KeyRange.NONE)) {
      QuarantineEntry.forEachPending(
          shard, pending, retryRequests, key -> count.accept(new PartitionKey(key, key, key), key));
    }
    counters.report(KEYS, keys);
    counters.report(FAMILIES, families);
    counters.report(ITEMS, items);
  }
}
