package coref.inference.stages.fitting;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Report;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.InferenceTables;
import coref.model.SourceClassifier;
import coref.model.TrainingSampleBySource;
import coref.model.features.ParsedName;
import coref.model.mentions.Mention;
import coref.model.sampling.WordCounts;
import coref.model.sampling.WordCounts.WordCounter;

/**
 * Hands the distributor this shard's share of a bounded sample of each source. In the same scan it
 * can count the words of the names, for the {@link SumWordCountsStage}.
 */
public final class CollectTrainingSampleStage implements Stage {
  private static final Report<byte[]> SAMPLES = Report.ofBytes("training_samples");

  private static final long serialVersionUID = 1;

  /** The size of all mentions. */
  public static final String BYTES = "mention_bytes";

  private final byte[] sources;

  private final int divisor;
  private final boolean countsWords;

  /** The sample is smaller than usual by the divisor. */
  CollectTrainingSampleStage(SourceClassifier sources, int divisor, boolean countsWords) {
    this.countsWords = countsWords;
    this.divisor = divisor;
    ByteWriter out = new ByteWriter();
    sources.writeTo(out);
    this.sources = out.toBytes();
  }

  @Override
  public Channels channels() {
    return countsWords
        ? new Channels().sends(SumWordCountsStage.WordCount.CHANNEL)
        : new Channels();
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    TrainingSampleBySource sample =
        new TrainingSampleBySource(
            SourceClassifier.read(new ByteReader(sources)), shard.sharding().shards() * divisor);
    WordCounter words = new WordCounter();
    long[] bytes = {0};
    shard.scan(
        InferenceTables.MENTIONS,
        (handle, row) -> {
          if (shard.get(InferenceTables.QUARANTINE, handle) == null) {
            Mention head = Mention.readHead(new ByteReader(row));
            ParsedName name = ParsedName.of(head);
            sample.offer(row, head, name);
            if (countsWords) {
              words.offer(head, name);
            }
            bytes[0] += row.length;
          }
          return true;
        });
    counters.add(BYTES, bytes[0]);
    counters.report(SAMPLES, sample.toBytes());
    counters.report(SumWordCountsStage.COUNTS, SumWordCountsStage.send(words, exchange));
  }

  /** Adds what the shards have found to the sample and to the counts. */
  Counters runOn(Workers workers, TrainingSampleBySource sample, WordCounts words) {
    Counters counters = workers.run(this);
    counters.reports(SAMPLES).forEach(sample::merge);
    counters.reports(SumWordCountsStage.COUNTS).forEach(words::merge);
    if (countsWords) {
      SumWordCountsStage.addTo(words, workers);
    }
    return counters;
  }
}
