package coref.inference.stages.fitting;

import coref.inference.dataflow.Mail;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Sharding;
import coref.inference.dataflow.Stage;
import coref.inference.dataflow.Tally;
import coref.inference.dataflow.Workers;
import coref.inference.schema.Channels;
import coref.inference.schema.Tables;
import coref.model.codec.ByteReader;
import coref.model.fitting.WordCounts;
import coref.model.fitting.WordCounts.Counter;
import coref.model.mentions.Mention;

/**
 * Counts the words of a shard's names, and sends each word's count to the word's shard. There
 * {@link SumWords} adds them up, and only the commonest reach the distributor.
 */
record CountWords() implements Stage {
  /** Runs both stages. */
  static WordCounts runOn(Workers workers) {
    WordCounts all = new WordCounts();
    workers.run(new CountWords()).notes().forEach(all::merge);
    workers.run(new SumWords()).notes().forEach(all::merge);
    return all;
  }

  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    send(ofStored(shard), mail, tally);
  }

  static Counter ofStored(Shard shard) {
    Counter counter = new Counter();
    shard.scan(
        Tables.MENTIONS,
        (handle, row) -> {
          if (shard.get(Tables.QUARANTINE, handle) == null) {
            counter.offer(Mention.readHead(new ByteReader(row)));
          }
          return true;
        });
    return counter;
  }

  /** Leaves one note, for {@link WordCounts#merge}. */
  static void send(Counter counter, Mail mail, Tally tally) {
    counter
        .counts()
        .forEach(
            (word, count) ->
                mail.post(Channels.WORDS, Sharding.key(word)).varint(word >>> 63).varint(count));
    counter.counts().clear();
    tally.note(counter.commonest(1));
  }

  record SumWords() implements Stage {
    @Override
    public void run(Shard shard, Mail mail, Tally tally) {
      Counter counter = new Counter();
      mail.each(Channels.WORDS, (key, in) -> counter.add(key | in.varint() << 63, in.varint()));
      tally.note(counter.commonest(shard.sharding().shards()));
    }
  }
}
