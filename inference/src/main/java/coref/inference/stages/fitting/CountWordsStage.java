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
  /** Runs both stages. */
  static WordCounts runOn(Workers workers) {
    WordCounts all = new WordCounts();
    workers.run(new CountWordsStage()).notes().forEach(all::merge);
    workers.run(new SumWordCountsStage()).notes().forEach(all::merge);
    return all;
  }

  @Override
  public void run(Shard shard, Exchange mail, Counters tally) {
    send(ofStored(shard), mail, tally);
  }

  static WordCounter ofStored(Shard shard) {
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

  /** Leaves one note, for {@link WordCounts#merge}. */
  static void send(WordCounter counter, Exchange mail, Counters tally) {
    counter
        .counts()
        .forEach(
            (word, count) ->
                mail.post(MessageChannels.WORDS, Sharding.key(word))
                    .varint(word >>> 63)
                    .varint(count));
    counter.counts().clear();
    tally.note(counter.commonest(1));
  }

  record SumWordCountsStage() implements Stage {
    @Override
    public void run(Shard shard, Exchange mail, Counters tally) {
      WordCounter counter = new WordCounter();
      mail.each(
          MessageChannels.WORDS, (key, in) -> counter.add(key | in.varint() << 63, in.varint()));
      tally.note(counter.commonest(shard.sharding().shards()));
    }
  }
}
