package coref.inference.stages.fitting;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.inference.schema.MessageChannels;
import coref.model.fitting.WordCounts;
import coref.model.fitting.WordCounts.WordCounter;

/**
 * Adds up the counts of a word at the word's shard, so that only the commonest reach the
 * distributor.
 */
record SumWordCountsStage() implements Stage {
  /** Runs it, just after a stage that {@linkplain #send sends} counts. */
  static void addTo(WordCounts all, Workers workers) {
    workers.run(new SumWordCountsStage()).payloads().forEach(all::merge);
  }

  /** Returns the counter's totals, for {@link WordCounts#merge}. */
  static byte[] send(WordCounter counter, Exchange exchange) {
    counter
        .counts()
        .forEach(
            (word, count) ->
                exchange
                    .send(MessageChannels.WORDS, Sharding.key(word))
                    .varint(word >>> 63)
                    .varint(count));
    counter.counts().clear();
    return counter.commonest(1);
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    WordCounter counter = new WordCounter();
    exchange.forEach(
        MessageChannels.WORDS, (key, in) -> counter.add(key | in.varint() << 63, in.varint()));
    counters.addPayload(counter.commonest(shard.sharding().shards()));
  }
}
