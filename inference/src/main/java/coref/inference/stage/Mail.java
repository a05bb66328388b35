package coref.inference.stage;

import coref.model.ByteReader;
import coref.model.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * What one shard received from the stage before, and what it sends to the stage after. Channels
 * keep kinds of message apart: below 32 for inference, 32 to 63 for the store.
 */
public final class Mail {
  private static final int CHANNELS = 64;
  private static final int PACKET_BYTES = 1 << 20;

  private final int shard;
  private final Sharding sharding;
  private final List<Packet> received;
  private final List<Packet> sent = new ArrayList<>();
  private final Int2ObjectMap<ByteWriter> open = new Int2ObjectLinkedOpenHashMap<>();

  public Mail(int shard, Sharding sharding, List<Packet> received) {
    this.shard = shard;
    this.sharding = sharding;
    this.received = new ArrayList<>(received);
    this.received.sort(Packet.ORDER);
  }

  /** Calls {@code reader} once for each message on the channel. It has to read all of it. */
  public void receive(int channel, Consumer<ByteReader> reader) {
    for (Packet packet : received) {
      if (packet.channel() == channel) {
        for (ByteReader in = new ByteReader(packet.bytes()); in.hasMore(); ) {
          reader.accept(in);
        }
      }
    }
  }

  /** Begins a message to the shard that holds {@code key}. Finish it before beginning another. */
  public ByteWriter send(int channel, long key) {
    int address = sharding.shardOf(key) * CHANNELS + channel;
    ByteWriter out = open.get(address);
    if (out == null) {
      out = new ByteWriter();
      open.put(address, out);
    } else if (out.size() >= PACKET_BYTES) {
      seal(address, out);
    }
    return out;
  }

  /** Ends the stage's sending, and returns what it sent. */
  public List<Packet> close() {
    open.int2ObjectEntrySet().forEach(entry -> seal(entry.getIntKey(), entry.getValue()));
    open.clear();
    return sent;
  }

  private void seal(int address, ByteWriter out) {
    sent.add(new Packet(shard, address / CHANNELS, address % CHANNELS, sent.size(), out.toBytes()));
    out.clear();
  }
}
