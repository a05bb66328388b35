package coref.workers.protocol;

import coref.dataflow.Packet;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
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

  public static void forEach(byte[] bytes, int from, Visitor visitor) {
    for (ByteReader in = new ByteReader(bytes).seek(from); in.hasMore(); ) {
      int start = in.position();
      in.count();
      int to = in.count();
      in.count();
      in.count();
      visitor.visit(to, bytes, start, in.skipBytes().position() - start);
    }
  }

  /** A message with these packets. It has a checksum, since TLS may be off. */
  public static byte[] message(View view, int stage, byte[] packets) {
    ByteWriter out = view.message(packets.length).varint(stage).fixed32(checksum(packets, 0));
    return out.raw(packets, 0, packets.length).toBytes();
  }

  public static int checksum(byte[] bytes, int from) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, from, bytes.length - from);
    return (int) crc.getValue();
  }
}
