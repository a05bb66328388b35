package coref.workers.protocol;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;

/**
 * How mail travels. Each view carries them, so that all of its workers agree.
 *
 * @param oneRowNodes up to so many nodes form one row, so that all mail takes one hop
 * @param directNodes beyond so many, all mail takes two hops: the handshakes of all nodes with all
 *     would cost more
 * @param directBytes between those two sizes, a batch of this size is worth a call of its own.
 *     Beyond them, it is worth a parcel of its own
 * @param batchBytes mail is compressed and kept in pieces of about this size
 * @param inFlightBytes what all senders to one worker may together have unacknowledged. It bounds
 *     the memory of a worker that is sent mail faster than it can spill it
 */
public record ExchangeSettings(
    int oneRowNodes, int directNodes, int directBytes, int batchBytes, int inFlightBytes) {
  public static final ExchangeSettings STANDARD =
      new ExchangeSettings(24, 128, 16 << 10, 128 << 10, 64 << 20);

  private static final int MAX_BATCHES_PER_CALL = 4;
  private static final int CALLS_PER_WINDOW = 4;
  private static final int DIRECT_CALLS_PER_LIGHT_MAIL = 4;

  /** A power of two, so that it seldom changes: every connection would be made anew. */
  public int columns(int nodes) {
    return nodes <= oneRowNodes ? nodes : Integer.highestOneBit((int) Math.sqrt(2.5 * nodes));
  }

  /**
   * One sender's share of {@link #inFlightBytes}. It can always send one batch. Where all mail
   * takes two hops, only the nodes of one row send to the same relay.
   */
  public int windowBytes(int nodes) {
    int senders = nodes > directNodes ? columns(nodes) : nodes;
    return Math.max(1, inFlightBytes / Math.max(16, senders));
  }

  /** Mail for one node leaves once it is so large. A call costs as much as some 40 KB in it. */
  public int callBytes(int nodes) {
    int share = windowBytes(nodes) / CALLS_PER_WINDOW;
    return Math.max(batchBytes, Math.min(MAX_BATCHES_PER_CALL * batchBytes, share));
  }

  /**
   * If a node's mail of a stage is no larger, it goes by way of the rows' leaders. It then takes a
   * hop more, which costs a leader about as much as the calls of a relay.
   */
  public int lightMailBytes() {
    return DIRECT_CALLS_PER_LIGHT_MAIL * directBytes;
  }

  void writeTo(ByteWriter out) {
    out.varint(oneRowNodes).varint(directNodes).varint(directBytes);
    out.varint(batchBytes).varint(inFlightBytes);
  }

  static ExchangeSettings read(ByteReader in) {
    return new ExchangeSettings(in.count(), in.count(), in.count(), in.count(), in.count());
  }
}
