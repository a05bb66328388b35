package coref.replication.replicas;

import com.google.common.primitives.Longs;
import coref.config.NodeAddress;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** Writes and reads the lists in this protocol's messages. */
final class WireLists {
  private WireLists() {}

  static <T> ByteWriter write(ByteWriter out, Collection<T> items, Consumer<T> writeOne) {
    out.varint(items.size());
    items.forEach(writeOne);
    return out;
  }

  static <T> List<T> read(ByteReader in, Supplier<T> readOne) {
    List<T> items = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      items.add(readOne.get());
    }
    return List.copyOf(items);
  }

  static ByteWriter writeIds(ByteWriter out, List<Long> ids) {
    return write(out, ids, out::fixed64);
  }

  /** The list takes eight bytes for each. */
  static List<Long> readIds(ByteReader in) {
    return Longs.asList(LongStream.generate(in::fixed64).limit(in.count()).toArray());
  }

  static ByteWriter writeNodes(ByteWriter out, List<NodeAddress> nodes) {
    return write(out, nodes, node -> out.string(node.toString()));
  }

  static List<NodeAddress> readNodes(ByteReader in) {
    return read(in, () -> NodeAddress.parse(in.string()));
  }
}
