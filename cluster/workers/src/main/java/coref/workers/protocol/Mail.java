package coref.workers.protocol;

import coref.dataflow.Packet;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** Packets back to back. Parcels and inboxes copy them without making objects. */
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

  /** A message with these parcels. It has a checksum, since TLS may be off. */
  public static byte[] message(View view, int stage, List<Parcel> parcels) {
    int bytes = parcels.stream().mapToInt(parcel -> parcel.bytes().length + Integer.BYTES).sum();
    ByteWriter out = view.message(bytes).varint(stage).fixed32(0);
    int start = out.size();
    parcels.forEach(parcel -> out.bytes(parcel.bytes()));
    return withChecksum(out, start);
  }

  /** The writer's bytes, with a checksum of those from a place on in the four before it. */
  public static byte[] withChecksum(ByteWriter out, int start) {
    byte[] message = out.toBytes();
    ByteBuffer.wrap(message)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(start - Integer.BYTES, checksum(message, start));
    return message;
  }

  /** Checks a whole message, and reads it up to its first parcel. */
  public static ByteReader open(byte[] message) {
    ByteReader in = new ByteReader(message);
    View.Id.read(in);
    in.count();
    if (in.fixed32() != checksum(message, in.position())) {
      throw new IllegalArgumentException("mail has the wrong checksum");
    }
    return in;
  }

  /** Reads the rest of a message, after its checksum. */
  public static void forEachParcel(ByteReader in, Consumer<Parcel> consumer) {
    while (in.hasMore()) {
      consumer.accept(new Parcel(in.bytes()));
    }
  }

  public static int checksum(byte[] bytes, int from) {
    return checksum(bytes, from, bytes.length);
  }

  static int checksum(byte[] bytes, int from, int to) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, from, to - from);
    return (int) crc.getValue();
  }
}
