package coref.workers.protocol;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.store.compression.WireCompression;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * {@linkplain Mail Packets} that were compressed together, behind a list of the shards that they
 * are for. A sender keeps these bytes for replays, and a relay passes them on without opening them.
 */
public record Parcel(byte[] bytes) {
  static Parcel of(byte[] packets, boolean compress) {
    BitSet recipients = new BitSet();
    Mail.forEach(packets, (to, bytes, from, length) -> recipients.set(to));
    ByteWriter out = new ByteWriter().varint(recipients.cardinality());
    recipients.stream().forEach(out::varint);
    return new Parcel(
        (compress ? WireCompression.write(packets, out) : WireCompression.writePlain(packets, out))
            .toBytes());
  }

  /** At least one. */
  public int[] recipients() {
    return recipients(new ByteReader(bytes));
  }

  private static int[] recipients(ByteReader in) {
    return IntStream.range(0, in.items()).map(any -> in.count()).toArray();
  }

  public void forEachPacket(Mail.Visitor visitor) {
    ByteReader in = new ByteReader(bytes);
    int[] unused = recipients(in);
    Mail.forEach(WireCompression.read(in), visitor);
  }
}
