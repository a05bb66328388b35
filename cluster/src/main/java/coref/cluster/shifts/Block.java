package coref.cluster.shifts;

import coref.model.ByteReader;
import coref.model.ByteWriter;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Some consecutive partitions of the shuffle file that a task left.
 *
 * @param task its number, which no other task of this driver has
 * @param first like the last, a partition that is not empty
 */
record Block(Holder holder, long task, int first, int last) {

  /** An executor, and where it serves its blocks. */
  record Holder(String executor, String host, int port) implements Serializable {}

  /** A task names a hundred blocks, and Java's serialization would be most of its cost. */
  static byte[] pack(Collection<Block> blocks) {
    ByteWriter out = new ByteWriter();
    for (Block block : blocks) {
      out.string(block.holder.executor).string(block.holder.host).varint(block.holder.port);
      out.varint(block.task).varint(block.first).varint(block.last - block.first);
    }
    return out.toBytes();
  }

  static List<Block> unpack(byte[] bytes) {
    List<Block> blocks = new ArrayList<>();
    for (ByteReader in = new ByteReader(bytes); in.hasMore(); ) {
      Holder holder = new Holder(in.string(), in.string(), in.count());
      long task = in.varint();
      int first = in.count();
      blocks.add(new Block(holder, task, first, first + in.count()));
    }
    return blocks;
  }
}
