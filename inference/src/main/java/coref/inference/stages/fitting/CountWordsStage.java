package coref.inference.stages.fitting;

import coref.inference.dataflow.Counters;
import coref.inference.dataflow.Exchange;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Sharding;
import coref.inference.dataflow.Stage;
import coref.inference.dataflow.Workers;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MessageChannels;
import coref.model.codec.ByteReader;
import coref.model.fitting.WordCounts;
import coref.model.fitting.WordCounts.WordCounter;
import coref.model.mentions.Mention;

/**
 * Counts the words of a shard's names, and sends each word's count to the word's shard. There
 * {@link SumWordCountsStage} adds them up, and only the commonest reach the distributor.
 */
record CountWordsStage() implements Stage {
  /** Runs this stage, or another that {@linkplain #send sends} counts, and adds them up. */
  static WordCounts sum(Workers workers, Stage counting) {
    WordCounts all = new WordCounts();
    workers.run(counting).payloads().forEach(all::merge);
    workers.run(new SumWordCountsStage()).payloads().forEach(all::merge);
    return all;
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    send(ofStored(shard), exchange, counters);
  }

  private static WordCounter ofStored(Shard shard) {
    WordCounter counter = new WordCounter();
    shard.scan(
        InferenceTables.MENTIONS,
        (handle, row) -> {
          if (shard.get(InferenceTables.QUARANTINE, handle) == null) {
            counter.offer(Mention.readHead(new ByteReader(row)));
          }
          return true;
        });
    return counter;
  }

  /** Adds one payload, for {@link WordCounts#merge}. */
  static void send(WordCounter counter, Exchange exchange, Counters counters) {
    counter
        .counts()
        .forEach(
            (word, count) ->
                exchange
                    .send(MessageChannels.WORDS, Sharding.key(word))
                    .varint(word >>> 63)
                    .varint(count));
    counter.counts().clear();
    counters.addPayload(counter.commonest(1));
  }

  record SumWordCountsStage() implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      WordCounter counter = new WordCounter();
      exchange.forEach(
          MessageChannels.WORDS, (key, in) -> counter.add(key | in.varint() << 63, in.varint()));
      counters.addPayload(counter.commonest(shard.sharding().shards()));
    }
  }
}
