package coref.inference.stages.commonvalues;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.inference.blocking.ValueHolders;
import coref.inference.context.ModelStore;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.commonvalues.DetectCommonValuesStage.OccurrenceSender;
import coref.inference.stages.commonvalues.DetectCommonValuesStage.PartialSketch;
import coref.model.CommonValues;
import coref.model.Model;
import coref.model.ValueOccurrence;
import coref.model.mentions.Mention;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * Counts the holders of a model's common values again, among the mentions as they are now. The
 * sketches of {@link DetectCommonValuesStage} forget nothing, so mentions that were erased or
 * corrected since would keep a true identifier on the list for ever.
 */
public final class RecountCommonValues {
  private RecountCommonValues() {}

  /** The values that are still common. Unless there are none to count, it runs two stages. */
  public static CommonValues of(
      Workers workers, ModelStore models, String address, int generation) {
    if (models.load(address).commonValues().size() == 0) {
      return CommonValues.NONE;
    }
    workers.run(new SketchCommonValuesStage(models, address, generation));
    Counters kept = workers.run(new RecountCommonValuesStage(models, address));
    return CommonValues.NONE.with(DetectCommonValuesStage.reported(kept));
  }

  private record SketchCommonValuesStage(ModelStore models, String address, int generation)
      implements Stage {
    @Override
    public Channels channels() {
      return new Channels().sends(PartialSketch.CHANNEL);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      Model model = models.load(address);
      OccurrenceSender sender = new OccurrenceSender(mention -> listed(mention, model));
      ShardLookup lookup = new ShardLookup(shard, InferenceTables.of(generation));
      LongSet handles = ValueHolders.find(model.commonValues().values(), shard, lookup.tables());
      // This pass's mentions may not have been listed yet.
      shard.scan(
          InferenceTables.CHANGES,
          (handle, row) -> {
            handles.add(handle);
            return true;
          });
      for (long handle : handles) {
        if (!lookup.isQuarantined(handle)) {
          Mention mention = lookup.mention(handle);
          sender.offer(ShardLookup.keyOf(mention.id()), mention);
        }
      }
      sender.send(exchange);
    }

    /** A listed identifier is ignored by the model, so it is asked for by itself. */
    private static List<ValueOccurrence> listed(Mention mention, Model model) {
      return Stream.concat(
              ValueOccurrence.ofIdentifier(mention, model.reader()).stream(),
              ValueOccurrence.all(mention, model).stream())
          .filter(use -> model.commonValues().count(use.value()) > 0)
          .toList();
    }
  }

  private record RecountCommonValuesStage(ModelStore models, String address) implements Stage {
    @Override
    public Channels channels() {
      return new Channels().reads(PartialSketch.CHANNEL);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      CommonValues listed = models.load(address).commonValues();
      LongSet kept = new LongOpenHashSet();
      exchange.forEachKey(
          PartialSketch.CHANNEL,
          (value, sent) -> {
            ValueSketch sample = new ValueSketch();
            sent.forEach(partial -> sample.addAll(partial.sketch().toBytes()));
            if (sample.mayBeShared()) {
              // A name's count is its weight, and another would have its mentions scored anew.
              long count =
                  sent.get(0).isIdentifier()
                      ? (long) DetectCommonValuesStage.uses(sample)
                      : listed.count(value);
              kept.add(value);
              counters.report(DetectCommonValuesStage.COMMON, new long[] {value, count});
            }
          });
      for (long value : listed.values()) {
        if (shard.sharding().shardOf(value) == shard.index()
            && !kept.contains(value)
            && shard.get(InferenceTables.VALUE_SKETCHES, value) != null) {
          shard.delete(InferenceTables.VALUE_SKETCHES, value);
          shard.delete(InferenceTables.SHARED_IDENTIFIERS, value);
        }
      }
    }
  }
}
