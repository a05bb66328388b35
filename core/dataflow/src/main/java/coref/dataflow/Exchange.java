package coref.dataflow;

import coref.common.ThreadPools;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * One task's view of the shuffle: the messages that its shard received from the stage before, and
 * those that it sends to the stage after. It holds the stage to its {@link Channels}.
 */
public final class Exchange {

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
  private final Long2ObjectMap<ByteWriter> open = new Long2ObjectLinkedOpenHashMap<>();
  private final ByteWriter draft = new ByteWriter();
  private final MemoryBudget budget;
  private final long[] bytesTo;
  private final IntSet unread = new IntArraySet();
  private Running running;
  private int draftChannel = -1;
  private long draftKey;

  /** Keeps the compiler from dropping the reads of {@link #prefetch}. */
  @SuppressWarnings("UnusedVariable")
  private int touched;

  /**
   * The part of a fused stage that is running, with the numbers of the channels that it may use.
   */
  private record Running(Stage stage, IntSet readable, IntSet sendable) {}

  /** The list of packets is copied. */
  public Exchange(int shard, Sharding sharding, List<Packet> received, MemoryBudget budget) {
    this.budget = budget;
    this.shard = shard;
    this.sharding = sharding;
    this.received = new ArrayList<>(received);
    this.received.sort(Packet.ORDER);
    this.bytesTo = new long[sharding.shards()];
    for (Packet packet : received) {
      budget.reserve(packet.bytes().length);
      unread.add(packet.channel());
    }
  }

  /**
   * Runs the stage on the shard's rows, and returns what it sent.
   *
   * @throws ChannelException if it leaves mail unread that it does not discard
   */
  public List<Packet> run(Stage stage, Shard rows, Counters counters) {
    runPart(stage, rows, counters);
    unread.removeAll(numbersOf(stage.channels().discarded()));
    // A task that was stopped for its memory has failed the pass already.
    if (!unread.isEmpty() && !budget.wasExceeded()) {
      throw new ChannelException(
          "%s has mail on %s, which it neither reads nor discards"
              .formatted(
                  stage.name(), unread.intStream().mapToObj(Channel::nameOf).sorted().toList()));
    }
    flush();
    open.long2ObjectEntrySet().forEach(entry -> seal(entry.getLongKey(), entry.getValue()));
    open.clear();
    return sent;
  }

  /** Each part of a fused stage may use only its own channels. */
  void runPart(Stage part, Shard rows, Counters counters) {
    Running outer = running;
    Channels channels = part.channels();
    running = new Running(part, numbersOf(channels.read()), numbersOf(channels.outgoing()));
    part.run(rows, this, counters);
    running = outer;
  }

  private static IntSet numbersOf(Set<String> names) {
    IntSet numbers = new IntArraySet(names.size());
    names.forEach(name -> numbers.add(Channel.numberOf(name)));
    return numbers;
  }

  private ChannelException undeclared(String use, Channel<?> channel) {
    return new ChannelException(
        "%s %s %s, which its channels() do not declare"
            .formatted(running.stage.name(), use, channel));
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

  /** Sends a message about a key, to the shard that holds the key. */
  public <T> void send(Channel<T> channel, long key, T message) {
    channel.encoder.accept(message, begin(channel, key));
  }

  public void send(Channel<Void> channel, long key) {
    begin(channel, key);
  }

  /**
   * Begins a message, for a sender that is too hot to make an object of each. Only the class that
   * declares the channel may write one so. Finish it before beginning another.
   */
  public ByteWriter begin(Channel<?> channel, long key) {
    if (!running.sendable.contains(channel.number)) {
      throw undeclared("sends on", channel);
    }
    ThreadPools.checkInterrupted();
    flush();
    draftChannel = channel.number;
    draftKey = key;
    return draft.clear();
  }

  /** Reads the messages on the channel one by one, in the order of their senders. */
  public <T> void forEach(Channel<T> channel, Receiver<T> receiver) {
    forEachPacked(channel, (key, in) -> receiver.receive(key, channel.decoder.apply(in)));
  }

  private void forEachPacked(Channel<?> channel, Receiver<ByteReader> receiver) {
    for (byte[] packet : packets(channel)) {
      for (ByteReader in = new ByteReader(packet); in.hasMore(); ) {
        ThreadPools.checkInterrupted();
        long key = in.key();
        int end = in.count() + in.position();
        receiver.receive(key, in);
        in.seek(end);
      }
    }
  }

  /** Reads the messages on the channel as they are packed, in the order of their senders. */
  public List<byte[]> packets(Channel<?> channel) {
    requireReadable(channel);
    unread.remove(channel.number);
    return received.stream()
        .filter(packet -> packet.channel() == channel.number)
        .map(Packet::bytes)
        .toList();
  }

  /**
   * Takes {@link #packets} that an earlier stage has put aside as mail of this task, which the
   * stages fused after this one read before the rest.
   */
  public void receiveAgain(Channel<?> channel, List<byte[]> packets) {
    requireReadable(channel);
    for (byte[] packet : packets) {
      budget.reserve(packet.length);
      unread.add(channel.number);
    }
    received.addAll(
        0, packets.stream().map(it -> new Packet(shard, shard, channel.number, 0, it)).toList());
  }

  private void requireReadable(Channel<?> channel) {
    if (!running.readable.contains(channel.number)) {
      throw undeclared("reads", channel);
    }
  }

  /** Takes one message, and the key that it is about. */
  public interface Receiver<T> {
    void receive(long key, T message);
  }

  /**
   * Visits the messages on the channel by ascending key, which is the order in which rows are
   * cheapest to read. A message is decoded only when its turn comes.
   */
  public <T> void forEachKey(Channel<T> channel, Visitor<T> visitor) {
    List<ByteReader> readers = new ArrayList<>();
    MessageSorter places = new MessageSorter();
    forEachPacked(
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
        ThreadPools.checkInterrupted();
        fetched = prefetch(readers, places, next);
      }
      long key = places.key(next);
      List<T> group = new ArrayList<>(2);
      long decoded = 0;
      for (; next < places.size() && places.key(next) == key; next++) {
        long place = places.offset(next);
        ByteReader in = readers.get((int) (place >>> Integer.SIZE)).seek((int) place);
        group.add(channel.decoder.apply(in));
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
    int to = sharding.shardOf(draftKey);
    long address = (long) to << Integer.SIZE | draftChannel;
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
    bytesTo[to] += out.size() - start;
    budget.reserve(out.size() - start);
  }

  private void seal(long address, ByteWriter out) {
    int to = (int) (address >>> Integer.SIZE);
    sent.add(new Packet(shard, to, (int) address, sent.size(), out.toBytes()));
    out.clear();
  }
}
