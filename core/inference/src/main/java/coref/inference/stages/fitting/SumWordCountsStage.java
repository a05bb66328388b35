package coref.inference.stages.fitting;

import coref.dataflow.Channel;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Report;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.model.sampling.WordCounts;
import coref.model.sampling.WordCounts.WordCounter;

/**
 * Adds up the counts of a word at the word's shard, so that only the commonest reach the
 * distributor.
 */
record SumWordCountsStage() implements Stage {
  /** For {@link WordCounts#merge}. */
  static final Report<byte[]> COUNTS = Report.ofBytes("word_counts");

  /** A shard's count of a word. The message's key is the rest of the word's hash. */
  record WordCount(long topBit, long count) {
    static final Channel<WordCount> CHANNEL =
        Channel.of(
            "word_counts",
            (it, out) -> out.varint(it.topBit).varint(it.count),
            in -> new WordCount(in.varint(), in.varint()));
  }

  /** Runs it, just after a stage that {@linkplain #send sends} counts. */
  static void addTo(WordCounts all, Workers workers) {
    workers.run(new SumWordCountsStage()).reports(COUNTS).forEach(all::merge);
  }

  /** Returns the counter's totals, for {@link WordCounts#merge}. */
  static byte[] send(WordCounter counter, Exchange exchange) {
    counter
        .counts()
        .forEach(
            (word, count) ->
                exchange.send(
                    WordCount.CHANNEL, Sharding.key(word), new WordCount(word >>> 63, count)));
    counter.counts().clear();
    return counter.commonest(1);
  }

  @Override
  public Channels channels() {
    return new Channels().reads(WordCount.CHANNEL);
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    WordCounter counter = new WordCounter();
    exchange.forEach(
        WordCount.CHANNEL, (key, word) -> counter.add(key | word.topBit << 63, word.count));
    counters.report(COUNTS, counter.commonest(shard.sharding().shards()));
  }
}
