package coref.inference.stages.admission;

import coref.dataflow.Channel;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Precomputations;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.codec.ByteReader;
import coref.inference.schema.InferenceTables;
import coref.inference.stages.commonvalues.DetectCommonValuesStage.PartialSketch;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads what has arrived since the reading before, and holds that reading's mail back. So admission
 * gets all bodies of an id at once, as from one {@link ReadMentionsStage}. The held bodies can be
 * summarized while the rest of the day arrives.
 *
 * @param part how many readings have come before
 */
record ReadLateMentionsStage(ReadMentionsStage late, int part) implements Stage {
  // A held packet's key has its channel, its part and its place, from the highest bits down.
  private static final int CHANNEL_SHIFT = 40;
  private static final int PART_SHIFT = 24;

  private static List<Channel<?>> heldChannels() {
    return List.of(SentBody.CHANNEL, SentBody.PARTIES, PartialSketch.CHANNEL);
  }

  private static Channels readingHeld(Channels channels) {
    return channels.reads(heldChannels().toArray(Channel<?>[]::new));
  }

  private static long firstKey(Shard shard, int channel) {
    return shard.sharding().firstKey(shard.index()) + ((long) channel << CHANNEL_SHIFT);
  }

  @Override
  public Channels channels() {
    return readingHeld(late.channels());
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    Precomputations cache = Precomputations.current();
    exchange.forEach(
        SentBody.CHANNEL,
        (key, sent) -> {
          if (Mention.hasBody(new ByteReader(sent.body()))) {
            cache.offer(key, sent.body());
          }
        });
    for (int channel = 0; channel < heldChannels().size(); channel++) {
      long key = firstKey(shard, channel) + ((long) part << PART_SHIFT);
      for (byte[] packet : exchange.packets(heldChannels().get(channel))) {
        shard.put(InferenceTables.HELD_MAIL, key++, packet);
      }
    }
    late.read(shard, exchange, counters, part);
  }

  /** Gives the held mail to the stage that shares its task, the earliest part's first. */
  record ReleaseMailStage() implements Stage {
    @Override
    public Channels channels() {
      return readingHeld(new Channels());
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      for (int channel = 0; channel < heldChannels().size(); channel++) {
        List<byte[]> packets = new ArrayList<>();
        shard.scan(
            InferenceTables.HELD_MAIL,
            firstKey(shard, channel),
            firstKey(shard, channel + 1) - 1,
            (key, packet) -> packets.add(packet));
        exchange.receiveAgain(heldChannels().get(channel), packets);
      }
      shard.clear(InferenceTables.HELD_MAIL);
    }
  }
}
