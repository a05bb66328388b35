package coref.workers.executor;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.workers.protocol.Mail;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A task on its way to a borrower, or its result on the way back.
 *
 * @param head a task's segments, or a result's outcome
 * @param writes those of the earlier stages that it may read, or the task's own
 * @param mail what the task receives, or what it has sent
 */
record Loan(int stage, int shard, byte[] head, List<byte[]> writes, List<byte[]> mail) {
  /** It is one message, which the event loops handle in one piece and pings have to wait behind. */
  private static final long MAX_RESULT_BYTES = 32 << 20;

  /** Enough for the text of a full epoch of a base, on a node of 4 GiB. */
  private static final long MAX_BYTES = 24 << 20;

  /** Each side holds a few copies for a moment, beside a task. */
  private static final int HEAP_DIVISOR = 64;

  /** Room for the checksum and the counts. */
  private static final int HEADER_BYTES = 64;

  static long maxBytes(Machine machine) {
    return Math.min(MAX_BYTES, machine.heapBytes() / HEAP_DIVISOR);
  }

  /** A result may be larger than a task, since refusing it wastes the work. */
  static long maxResultBytes(Machine machine) {
    return Math.min(MAX_RESULT_BYTES, 2 * maxBytes(machine));
  }

  /** The result that says that the runner has to run the task itself. */
  Loan refusal() {
    return new Loan(stage, shard, new byte[0], List.of(), List.of());
  }

  boolean isRefusal() {
    return head.length == 0;
  }

  /** With a checksum, since TLS may be off. */
  byte[] toBytes() {
    int bytes =
        Stream.concat(writes.stream(), mail.stream())
            .mapToInt(chunk -> chunk.length + Integer.BYTES)
            .sum();
    ByteWriter out = new ByteWriter(bytes + head.length + HEADER_BYTES);
    out.fixed32(0).varint(stage).varint(shard).bytes(head);
    for (List<byte[]> chunks : List.of(writes, mail)) {
      out.varint(chunks.size());
      chunks.forEach(out::bytes);
    }
    byte[] all = out.toBytes();
    ByteBuffer.wrap(all).order(ByteOrder.LITTLE_ENDIAN).putInt(Mail.checksum(all, Integer.BYTES));
    return all;
  }

  static Loan of(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    if (in.fixed32() != Mail.checksum(bytes, in.position())) {
      throw new IllegalStateException("a lent task has the wrong checksum");
    }
    return new Loan(in.count(), in.count(), in.bytes(), chunks(in), chunks(in));
  }

  private static List<byte[]> chunks(ByteReader in) {
    List<byte[]> chunks = new ArrayList<>();
    for (int left = in.items(); left > 0; left--) {
      chunks.add(in.bytes());
    }
    return chunks;
  }
}
