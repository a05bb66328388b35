package coref.cluster.shifts;

import coref.inference.stage.Packet;
import coref.model.ByteReader;
import coref.model.ByteWriter;
import coref.store.epoch.Writes;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToIntFunction;

/** One task's side of the shuffle: the mail and writes that it reads, and those that it leaves. */
final class Exchange {
  private final Shuffle files;
  private final WritesCache cache;
  private final int shuffle;
  private final long task;
  private final SortedMap<Integer, List<byte[]>> partitions = new TreeMap<>();
  private final ByteWriter header = new ByteWriter();
  private long nanos;

  Exchange(Shuffle files, WritesCache cache, int shuffle, long task) {
    this.files = files;
    this.cache = cache;
    this.shuffle = shuffle;
    this.task = task;
  }

  /**
   * The packets for each of the order's parts. Its blocks can hold others too, and those of a shard
   * that ran twice come twice.
   */
  Map<Integer, List<Packet>> receive(Order order, ToIntFunction<Packet> partOf)
      throws IOException, InterruptedException {
    long began = System.nanoTime();
    Map<Integer, List<Packet>> mail = new HashMap<>();
    order.parts().forEach(part -> mail.put(part, new ArrayList<>()));
    LongSet seen = new LongOpenHashSet();
    files.fetch(
        shuffle,
        Block.unpack(order.mail()),
        order.patience(),
        (block, bytes) -> {
          for (ByteReader in = new ByteReader(bytes); in.hasMore(); ) {
            Packet packet = read(in);
            List<Packet> wanted = mail.get(partOf.applyAsInt(packet));
            if (wanted != null && seen.add((long) packet.sequence() << 16 | packet.from())) {
              wanted.add(packet);
            }
          }
        });
    nanos += System.nanoTime() - began;
    return mail;
  }

  private static Packet read(ByteReader in) {
    return new Packet(in.count(), in.count(), in.count(), in.count(), in.bytes());
  }

  void send(int partition, Packet packet) {
    header.clear().varint(packet.from()).varint(packet.to()).varint(packet.channel());
    header.varint(packet.sequence()).varint(packet.bytes().length);
    List<byte[]> pieces = partitions.computeIfAbsent(partition, any -> new ArrayList<>());
    pieces.add(header.toBytes());
    pieces.add(packet.bytes());
  }

  /** A shard's earlier writes. They are in the cache, unless it has moved or the cache is full. */
  List<Writes> writes(List<Block> blocks, Duration patience)
      throws IOException, InterruptedException {
    long began = System.nanoTime();
    Map<Block, Writes> found = new HashMap<>(cache.present(blocks));
    files.fetch(
        shuffle,
        blocks.stream().filter(block -> !found.containsKey(block)).toList(),
        patience,
        (block, bytes) -> {
          found.put(block, new Writes(bytes));
          cache.put(block, found.get(block));
        });
    nanos += System.nanoTime() - began;
    return blocks.stream().map(found::get).toList();
  }

  void keep(int partition, Writes writes) {
    if (!writes.isEmpty()) {
      partitions.put(partition, List.of(writes.bytes()));
      cache.put(new Block(files.holder(), task, partition, partition), writes);
    }
  }

  /** Writes the shuffle file. */
  Reply.Done commit(List<Outcome> outcomes) throws IOException {
    long began = System.nanoTime();
    BitSet filled = new BitSet();
    partitions.keySet().forEach(filled::set);
    if (!partitions.isEmpty()) {
      files.write(shuffle, task, partitions);
    }
    return new Reply.Done(
        files.holder(), task, filled, outcomes, nanos + System.nanoTime() - began);
  }
}
