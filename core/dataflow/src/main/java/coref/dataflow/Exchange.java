package coref.dataflow;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * One task's view of the shuffle: the messages that its shard received from the stage before, and
 * those that it sends to the stage after. Channels keep kinds of message apart; {@code
 * MessageChannels} lists them.
 */
public final class Exchange {
  public static final int CHANNELS = 128;

  private static final int PACKET_BYTES = 1 << 20;

  /** A decoded message, and what a stage makes of it, take about this many times its bytes. */
  private static final int EXPANSION = 4;

  /** For sorting a message by its key. */
  private static final int INDEX_BYTES = 32;

  private static final int PREFETCHED = 32;
  private static final int CACHE_LINE_BYTES = 64;

  private final int shard;
  private final Sharding sharding;
  private final List<Packet> received;
  private final List<Packet> sent = new ArrayList<>();
  private final Int2ObjectMap<ByteWriter> open = new Int2ObjectLinkedOpenHashMap<>();
  private final ByteWriter draft = new ByteWriter();
  private final MemoryBudget budget;
  private final long[] bytesTo;
  private int draftChannel = -1;
  private long draftKey;

  /** Keeps the compiler from dropping the reads of {@link #prefetch}. */
  @SuppressWarnings("UnusedVariable")
  private int touched;

  public Exchange(int shard, Sharding sharding, List<Packet> received) {
    this(shard, sharding, received, new MemoryBudget());
  }

  public Exchange(int shard, Sharding sharding, List<Packet> received, MemoryBudget budget) {
    this.budget = budget;
    this.shard = shard;
    this.sharding = sharding;
    this.received = new ArrayList<>(received);
    this.received.sort(Packet.ORDER);
    this.bytesTo = new long[sharding.shards()];
    received.forEach(packet -> budget.reserve(packet.bytes().length));
  }

  /**
   * The task's memory budget. Messages and writes are charged to it; a stage charges whatever else
   * it collects.
   */
  public MemoryBudget budget() {
    return budget;
  }

  /** The bytes sent to a shard, as of the last {@link #flush}. */
  public long bytesTo(int shard) {
    return bytesTo[shard];
  }

  /**
   * Begins a message about a key, to the shard that holds it. Finish it before beginning another.
   */
  public ByteWriter send(int channel, long key) {
    flush();
    draftChannel = channel;
    draftKey = key;
    return draft.clear();
  }

  /** Reads the messages on the channel one by one, in the order of their senders. */
  public void forEach(int channel, MessageReader reader) {
    for (Packet packet : received) {
      if (packet.channel() == channel) {
        for (ByteReader in = new ByteReader(packet.bytes()); in.hasMore(); ) {
          long key = in.key();
          int end = in.count() + in.position();
          reader.read(key, in);
          in.seek(end);
        }
      }
    }
  }

  /** Takes one message, and the key that it is about. */
  public interface MessageReader {
    void read(long key, ByteReader message);
  }

  /**
   * Visits the messages on the channel by ascending key, which is the order in which rows are
   * cheapest to read. A message is decoded only when its turn comes.
   */
  public <T> void forEachKey(int channel, Function<ByteReader, T> decoder, Visitor<T> visitor) {
    List<ByteReader> readers = new ArrayList<>();
    MessageSorter places = new MessageSorter();
    forEach(
        channel,
        (key, in) -> {
          if (readers.isEmpty() || readers.get(readers.size() - 1) != in) {
            readers.add(in);
          }
          budget.reserve(INDEX_BYTES);
          places.add(key, (long) (readers.size() - 1) << Integer.SIZE | in.position());
        });
    places.sort();
    for (int next = 0, fetched = 0; next < places.size(); ) {
      if (next >= fetched) {
        fetched = prefetch(readers, places, next);
      }
      long key = places.key(next);
      List<T> group = new ArrayList<>(2);
      long decoded = 0;
      for (; next < places.size() && places.key(next) == key; next++) {
        long place = places.offset(next);
        ByteReader in = readers.get((int) (place >>> Integer.SIZE)).seek((int) place);
        group.add(decoder.apply(in));
        long bytes = (long) EXPANSION * (in.position() - (int) place);
        budget.reserve(bytes);
        decoded += bytes;
      }
      visitor.visit(key, group);
      budget.release(decoded);
    }
    budget.release((long) INDEX_BYTES * places.size());
  }

  /**
   * Sorted messages lie all over their packets, so each is a cache miss. Touching the first two
   * lines of a batch of them in one loop lets the misses overlap. Returns where the batch ends.
   */
  private int prefetch(List<ByteReader> readers, MessageSorter places, int from) {
    int to = Math.min(places.size(), from + PREFETCHED);
    for (int i = from; i < to; i++) {
      long place = places.offset(i);
      // The byte before a message is its length, so there is one even if the message is empty.
      ByteReader in = readers.get((int) (place >>> Integer.SIZE));
      touched += in.byteAt((int) place - 1);
      touched += in.byteAt(Math.min((int) place + CACHE_LINE_BYTES, in.length()) - 1);
    }
    return to;
  }

  /** Takes the messages about one key, in the order of their senders. It may change the list. */
  public interface Visitor<T> {
    void visit(long key, List<T> messages);
  }

  /** Ends the message that was begun last. */
  public void flush() {
    if (draftChannel < 0) {
      return;
    }
    int address = sharding.shardOf(draftKey) * CHANNELS + draftChannel;
    ByteWriter out = open.get(address);
    if (out == null) {
      out = new ByteWriter();
      open.put(address, out);
    } else if (out.size() >= PACKET_BYTES) {
      seal(address, out);
    }
    int start = out.size();
    out.key(draftKey).bytes(draft);
    draftChannel = -1;
    bytesTo[address / CHANNELS] += out.size() - start;
    budget.reserve(out.size() - start);
  }

  /** Ends the stage's sending, and returns what it sent. */
  public List<Packet> close() {
    flush();
    open.int2ObjectEntrySet().forEach(entry -> seal(entry.getIntKey(), entry.getValue()));
    open.clear();
    return sent;
  }

  private void seal(int address, ByteWriter out) {
    sent.add(new Packet(shard, address / CHANNELS, address % CHANNELS, sent.size(), out.toBytes()));
    out.clear();
  }
}
