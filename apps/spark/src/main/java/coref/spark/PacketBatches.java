package coref.spark;

import coref.dataflow.Packet;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.zip.CRC32C;
import scala.Tuple2;

/**
 * The records of a shuffle. A batch is a CRC-32C and then packets: sender, recipient, channel,
 * sequence number and bytes. Mentions' text passes through here before it replaces the log's copy,
 * and Spark's own checksums depend on how it is configured.
 */
final class PacketBatches {
  private static final int MAX_HEADER_BYTES = 25;

  private PacketBatches() {}

  /** One batch for each partition that gets a packet, encoded when asked for so Spark can spill. */
  static Iterator<Tuple2<Integer, byte[]>> encode(
      List<Packet> packets, ToIntFunction<Packet> partition) {
    TreeMap<Integer, List<Packet>> pending = new TreeMap<>();
    for (Packet packet : packets) {
      pending.computeIfAbsent(partition.applyAsInt(packet), any -> new ArrayList<>()).add(packet);
    }
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return !pending.isEmpty();
      }

      @Override
      public Tuple2<Integer, byte[]> next() {
        Map.Entry<Integer, List<Packet>> next = pending.pollFirstEntry();
        return new Tuple2<>(next.getKey(), encode(next.getValue()));
      }
    };
  }

  /** The same packets in batches for other partitions. It reads about this many bytes ahead. */
  static Iterator<Tuple2<Integer, byte[]>> regroup(
      Iterator<Tuple2<Integer, byte[]>> batches, ToIntFunction<Packet> partition, int partBytes) {
    return new Iterator<>() {
      private Iterator<Tuple2<Integer, byte[]>> part = Collections.emptyIterator();

      @Override
      public boolean hasNext() {
        while (!part.hasNext() && batches.hasNext()) {
          List<Packet> packets = new ArrayList<>();
          for (long bytes = 0; bytes < partBytes && batches.hasNext(); ) {
            byte[] batch = batches.next()._2();
            decode(batch, packets);
            bytes += batch.length;
          }
          part = encode(packets, partition);
        }
        return part.hasNext();
      }

      @Override
      public Tuple2<Integer, byte[]> next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        return part.next();
      }
    };
  }

  static byte[] encode(List<Packet> packets) {
    int size = packets.stream().mapToInt(one -> one.bytes().length + MAX_HEADER_BYTES).sum();
    ByteWriter out = new ByteWriter(Long.BYTES + size).fixed64(0);
    for (Packet one : packets) {
      out.varint(one.from()).varint(one.to()).varint(one.channel()).varint(one.sequence());
      out.bytes(one.bytes());
    }
    byte[] batch = out.toBytes();
    System.arraycopy(new ByteWriter().fixed64(checksum(batch)).toBytes(), 0, batch, 0, Long.BYTES);
    return batch;
  }

  /** Adds a batch's packets to a list. */
  static void decode(byte[] batch, List<Packet> packets) {
    ByteReader in = new ByteReader(batch);
    if (in.fixed64() != checksum(batch)) {
      throw new IllegalStateException("A shuffle block is corrupt: its checksum does not match");
    }
    while (in.hasMore()) {
      packets.add(new Packet(in.count(), in.count(), in.count(), in.count(), in.bytes()));
    }
  }

  private static long checksum(byte[] batch) {
    CRC32C crc = new CRC32C();
    crc.update(batch, Long.BYTES, batch.length - Long.BYTES);
    return crc.getValue();
  }
}
