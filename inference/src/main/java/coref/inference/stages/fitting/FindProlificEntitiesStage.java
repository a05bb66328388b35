package coref.inference.stages.fitting;

import coref.inference.context.InferenceSettings;
import coref.inference.dataflow.Counters;
import coref.inference.dataflow.Exchange;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.dataflow.Workers;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MessageChannels;
import coref.inference.schema.ShardLookup;
import coref.model.ProlificEntities;
import coref.model.Summary;
import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
import coref.model.codec.Hashes;
import coref.model.features.Features;
import coref.model.features.TokenizedField;
import coref.model.mentions.Mention;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * Counts the distinct values under each identifier and company's name, by a sample of the values,
 * to find the {@link ProlificEntities}. It reads only mentions, so a rebuild finds them before it
 * builds a row.
 *
 * @param interval one distinct value in this many is sampled
 */
public record FindProlificEntitiesStage(long interval) implements Stage {
  /** A key is listed once so many of its values are sampled. */
  private static final int SAMPLED = 128;

  /** Runs this stage and {@link CountSampledValuesStage}, unless rows have no limit. */
  public static ProlificEntities runOn(Workers workers, InferenceSettings settings) {
    // Well below what calls for a refit, so that the refit surely lists the entity that did.
    long values = settings.prolificBytes() / 2 / Summary.BYTES_PER_VALUE;
    if (values > Integer.MAX_VALUE) {
      return ProlificEntities.NONE;
    }
    workers.run(new FindProlificEntitiesStage(values / SAMPLED));
    return new ProlificEntities(
        workers.run(new CountSampledValuesStage()).payloads().stream()
            .mapToLong(payload -> new ByteReader(payload).fixed64())
            .toArray());
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    LongSet sent = new LongOpenHashSet();
    shard.scan(
        InferenceTables.MENTIONS,
        (handle, row) -> {
          if (shard.get(InferenceTables.QUARANTINE, handle) == null) {
            sample(ShardLookup.mentionOf(row), sent, exchange);
          }
          return true;
        });
  }

  private void sample(Mention mention, LongSet sent, Exchange exchange) {
    Features features = Features.of(mention);
    for (long key : ProlificEntities.keysOf(features, mention.type() == Mention.Type.PERSON)) {
      for (TokenizedField field : features.fields()) {
        for (long token : field.tokens()) {
          long value = Hashes.of(key, token);
          if (value % interval == 0 && sent.add(value)) {
            exchange.send(MessageChannels.SAMPLED_VALUES, key).fixed64(value);
          }
        }
      }
    }
  }

  private record CountSampledValuesStage() implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      exchange.forEachKey(
          MessageChannels.SAMPLED_VALUES,
          ByteReader::fixed64,
          (key, values) -> {
            if (values.size() >= SAMPLED && new LongOpenHashSet(values).size() >= SAMPLED) {
              counters.addPayload(new ByteWriter().fixed64(key).toBytes());
            }
          });
    }
  }
}
