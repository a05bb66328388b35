package coref.workers.protocol;

import coref.dataflow.Packet;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.store.compression.WireCompression;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.zip.CRC32C;

/** Packets back to back. Senders, relays and inboxes copy them without making objects. */
public final class Mail {
  public interface Visitor {
    void visit(int toShard, byte[] bytes, int from, int length);
  }

  private Mail() {}

  public static void write(Packet packet, ByteWriter out) {
    out.varint(packet.from()).varint(packet.to()).varint(packet.channel());
    out.varint(packet.sequence()).bytes(packet.bytes());
  }

  public static void decode(byte[] bytes, List<Packet> packets) {
    for (ByteReader in = new ByteReader(bytes); in.hasMore(); ) {
      packets.add(new Packet(in.count(), in.count(), in.count(), in.count(), in.bytes()));
    }
  }

  public static void forEach(byte[] bytes, Visitor visitor) {
    for (ByteReader in = new ByteReader(bytes); in.hasMore(); ) {
      int start = in.position();
      in.count();
      int to = in.count();
      in.count();
      in.count();
      visitor.visit(to, bytes, start, in.skipBytes().position() - start);
    }
  }

  /**
   * A message with these packets. It has a checksum, since TLS may be off. It is compressed only in
   * a cluster of several rows, where bytes cross more switches and may take two hops.
   */
  public static byte[] message(View view, int stage, byte[] packets) {
    ByteWriter out = view.message(packets.length).varint(stage).fixed32(0);
    int start = out.size();
    byte[] message =
        (view.rows() > 1
                ? WireCompression.write(packets, out)
                : WireCompression.writePlain(packets, out))
            .toBytes();
    ByteBuffer.wrap(message)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(start - Integer.BYTES, checksum(message, start));
    return message;
  }

  public static int checksum(byte[] bytes, int from) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, from, bytes.length - from);
    return (int) crc.getValue();
  }
}
