package coref.inference.stages.admission;

import coref.dataflow.Channel;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Precomputations;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.codec.ByteReader;
import coref.inference.stages.commonvalues.DetectCommonValuesStage.PartialSketch;
import coref.model.mentions.Mention;

/**
 * Reads what has arrived while a {@link ReadMentionsStage} ran, and hands that stage's mail on,
 * which stays on its shard. So admission gets all bodies of an id at once, as from one reading.
 * Those bodies can then be summarized while the rest of the day arrives.
 *
 * @param part how many readings have come before
 */
record ReadLateMentionsStage(ReadMentionsStage late, int part) implements Stage {
  @Override
  public Channels channels() {
    return late.channels().reads(SentBody.CHANNEL, SentBody.PARTIES, PartialSketch.CHANNEL);
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    Precomputations cache = Precomputations.current();
    exchange.forEach(
        SentBody.CHANNEL,
        (key, sent) -> {
          exchange.send(SentBody.CHANNEL, key, sent);
          if (Mention.hasBody(new ByteReader(sent.body()))) {
            cache.offer(key, sent.body());
          }
        });
    handOn(SentBody.PARTIES, exchange);
    handOn(PartialSketch.CHANNEL, exchange);
    late.read(shard, exchange, counters, part);
  }

  private static <T> void handOn(Channel<T> channel, Exchange exchange) {
    exchange.forEach(channel, (key, message) -> exchange.send(channel, key, message));
  }
}
