package coref.inference.stages.fitting;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.model.SourceClassifier;
import coref.model.TrainingSample;
import coref.model.TrainingSampleBySource;
import coref.model.mentions.Mention;
import coref.model.sampling.WordCounts;
import coref.model.sampling.WordCounts.WordCounter;
import java.io.Serializable;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The samples that clients have drawn from their parts of a base before they send it. Merged, they
 * are the sample that a fit would draw once the whole base was stored.
 *
 * @param parts how many the base has. Those that have not arrived are taken to be like the others
 */
public record BaseSurvey(int parts, Parts arrived) {
  /** Each method fetches its bytes anew, so that few parts at a time are in memory. */
  public interface Parts extends Serializable {
    int count();

    /** Gives each part's sample, as {@link TrainingSample#toBytesAsPart} writes it. */
    void forEachSample(Consumer<byte[]> consumer);

    /** The same for each of the sources that a part shows by itself. */
    void forEachSampleOfSource(Consumer<byte[]> consumer);

    /** Of one part, as {@link WordCounter#toBytes} writes them. */
    byte[] words(int index);
  }

  /** The sample of the whole base, small enough to be fitted in so much memory. */
  public TrainingSampleBySource collectSample(Workers workers, long fitBytes) {
    int divisor = ModelFitter.divisorFor(TrainingSample.MAX_BYTES, fitBytes);
    TrainingSampleBySource pooled = new TrainingSampleBySource(SourceClassifier.ONE, divisor);
    TrainingSample all = pooled.samples().get(0);
    arrived.forEachSample(all::merge);
    double times = all.distinctShare() * parts / arrived.count();
    long wholeBytes = all.bytes() * divisor;
    pooled.shrinkToFit(fitBytes);
    SourceClassifier sources = all.sources();
    TrainingSampleBySource sample =
        sources.count() == 1
            ? new TrainingSampleBySource(sources, pooled.samples())
            : bySource(
                sources, all, ModelFitter.divisorFor(sources.count() * wholeBytes, fitBytes));
    sample.shrinkToFit(fitBytes);
    sample.samples().forEach(own -> own.extrapolate(times));
    List<TrainingSample> sparse = ModelFitter.sparseIn(sample);
    if (!sparse.isEmpty()) {
      WordCounts words = new WordCounts();
      workers
          .run(new SendWordsStage(arrived))
          .reports(SumWordCountsStage.COUNTS)
          .forEach(words::merge);
      SumWordCountsStage.addTo(words, workers);
      sparse.forEach(own -> own.setWords(words));
    }
    return sample;
  }

  /**
   * Each of a part's samples goes, type by type, to the source that most of its mentions are of. A
   * source that no part has told apart gets its mentions of the pooled sample.
   */
  private TrainingSampleBySource bySource(
      SourceClassifier sources, TrainingSample pooled, int divisor) {
    TrainingSampleBySource sample = new TrainingSampleBySource(sources, divisor);
    arrived.forEachSampleOfSource(bytes -> add(bytes, sample));
    for (int i = 0; i < sources.count(); i++) {
      int source = i;
      TrainingSample own = sample.samples().get(source);
      for (Mention.Type type : Mention.Type.values()) {
        if (own.offered(type) == 0 && !pooled.uniformMentions(type).isEmpty()) {
          own.mergeOnly(pooled, type, mention -> sources.of(mention) == source);
        }
      }
    }
    return sample;
  }

  private static void add(byte[] bytes, TrainingSampleBySource sample) {
    TrainingSample part = new TrainingSample(1);
    part.merge(bytes);
    for (Mention.Type type : Mention.Type.values()) {
      int source = mainSourceOf(part.uniformMentions(type), sample.sources());
      sample.samples().get(source).mergeOnly(part, type, mention -> true);
    }
  }

  private static int mainSourceOf(List<Mention> mentions, SourceClassifier sources) {
    return mentions.stream()
        .collect(groupingBy(mention -> sources.of(mention), TreeMap::new, counting()))
        .entrySet()
        .stream()
        .max(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .orElse(0);
  }

  /** Sends the parts' counts of words. The shards share the parts among them. */
  private record SendWordsStage(Parts parts) implements Stage {
    @Override
    public Channels channels() {
      return new Channels().sends(SumWordCountsStage.WordCount.CHANNEL);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      WordCounter counter = new WordCounter();
      for (int i = shard.index(); i < parts.count(); i += shard.sharding().shards()) {
        counter.merge(parts.words(i));
      }
      counters.report(SumWordCountsStage.COUNTS, SumWordCountsStage.send(counter, exchange));
    }
  }
}
