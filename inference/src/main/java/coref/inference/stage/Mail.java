package coref.inference.stage;

import coref.model.ByteReader;
import coref.model.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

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
  private final ByteWriter draft = new ByteWriter();
  private int draftChannel = -1;
  private long draftKey;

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

  /** Begins a message about a key, for {@link #byKey}. Finish it before beginning another. */
  public ByteWriter post(int channel, long key) {
    dispatch();
    draftChannel = channel;
    draftKey = key;
    return draft.clear();
  }

  /**
   * Visits what was {@linkplain #post posted} on the channel by ascending key, which is the order
   * in which rows are cheapest to read. A message is decoded only when its turn comes.
   */
  public <T> void byKey(int channel, Function<ByteReader, T> decoder, Visitor<T> visitor) {
    List<ByteReader> readers = new ArrayList<>();
    LongArrayList keyList = new LongArrayList();
    LongArrayList placeList = new LongArrayList();
    for (Packet packet : received) {
      if (packet.channel() == channel) {
        ByteReader in = new ByteReader(packet.bytes());
        while (in.hasMore()) {
          keyList.add(in.key());
          int length = in.count();
          placeList.add((long) readers.size() << Integer.SIZE | in.position());
          in.seek(in.position() + length);
        }
        readers.add(in);
      }
    }
    long[] keys = keyList.elements();
    long[] places = placeList.elements();
    int count = keyList.size();
    LongArrays.radixSort(keys, places, 0, count);
    for (int from = 0, to = 0; from < count; from = to) {
      while (to < count && keys[to] == keys[from]) {
        to++;
      }
      List<T> group = new ArrayList<>(to - from);
      for (int i = from; i < to; i++) {
        ByteReader in = readers.get((int) (places[i] >>> Integer.SIZE));
        group.add(decoder.apply(in.seek((int) places[i])));
      }
      visitor.visit(keys[from], group);
    }
  }

  /** Takes the messages about one key, in the order of their senders. It may change the list. */
  public interface Visitor<T> {
    void visit(long key, List<T> messages);
  }

  private void dispatch() {
    if (draftChannel >= 0) {
      send(draftChannel, draftKey).key(draftKey).bytes(draft);
      draftChannel = -1;
    }
  }

  /** Ends the stage's sending, and returns what it sent. */
  public List<Packet> close() {
    dispatch();
    open.int2ObjectEntrySet().forEach(entry -> seal(entry.getIntKey(), entry.getValue()));
    open.clear();
    return sent;
  }

  private void seal(int address, ByteWriter out) {
    sent.add(new Packet(shard, address / CHANNELS, address % CHANNELS, sent.size(), out.toBytes()));
    out.clear();
  }
}
