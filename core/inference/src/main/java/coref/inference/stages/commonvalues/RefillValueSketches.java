package coref.inference.stages.commonvalues;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.inference.context.ModelStore;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ResolutionState.Slice;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.commonvalues.DetectCommonValuesStage.OccurrenceSender;
import coref.model.Model;
import coref.model.ValueOccurrence;
import coref.model.mentions.Mention;
import java.util.List;

/**
 * Adds the stored mentions to the sketches of {@link DetectCommonValuesStage}. An export has none,
 * and a purge drops them, but a value has to turn common by all of its holders.
 */
public final class RefillValueSketches {
  private RefillValueSketches() {}

  /** Adds one slice of the mentions to the sketches of the shards from first to before end. */
  public static Counters run(
      Workers workers,
      ModelStore models,
      String address,
      long mentions,
      Slice slice,
      int first,
      int end) {
    workers.run(new SketchStoredMentionsStage(models, address, slice, first, end));
    return workers.run(DetectCommonValuesStage.of(null, null, 0, mentions));
  }

  private record SketchStoredMentionsStage(
      ModelStore models, String address, Slice slice, int first, int end) implements Stage {
    @Override
    public Channels channels() {
      return new Channels().sends(DetectCommonValuesStage.PartialSketch.CHANNEL);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      Model model = models.load(address);
      OccurrenceSender uses = new OccurrenceSender(mention -> wanted(mention, model, shard));
      long lowest = shard.sharding().firstKey(shard.index());
      long span = shard.sharding().lastKey(shard.index()) - lowest;
      shard.scan(
          InferenceTables.MENTIONS,
          lowest + slice.first(span),
          lowest + slice.last(span),
          (handle, row) -> {
            if (shard.get(InferenceTables.QUARANTINE, handle) == null) {
              Mention mention = ShardLookup.mentionOf(row);
              uses.offer(ShardLookup.keyOf(mention.id()), mention);
            }
            return true;
          });
      uses.send(exchange);
    }

    private List<ValueOccurrence> wanted(Mention mention, Model model, Shard shard) {
      return ValueOccurrence.all(mention, model).stream()
          .filter(use -> shard.sharding().shardOf(use.value()) >= first)
          .filter(use -> shard.sharding().shardOf(use.value()) < end)
          .toList();
    }
  }
}
