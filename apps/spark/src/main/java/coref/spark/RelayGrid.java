package coref.spark;

import coref.dataflow.Packet;
import java.io.Serializable;

/**
 * The relays for messages that take two hops: a row for each group of senders, and a column for
 * each group of recipients.
 */
final class RelayGrid implements Serializable {
  private static final long serialVersionUID = 1L;

  private final int rows;
  private final int columns;
  private final int shards;

  /**
   * @param shardsPerRelay a relay carries this many shards' messages, or less if cores would be
   *     idle
   */
  RelayGrid(int shards, int cores, int shardsPerRelay) {
    this.shards = shards;
    int relays = Math.max(Math.min(shards, cores), shards / shardsPerRelay);
    rows = (int) Math.sqrt(relays);
    columns = relays / rows;
  }

  int size() {
    return rows * columns;
  }

  int relayOf(Packet packet) {
    int row = packet.from() * rows / shards;
    return row * columns + packet.to() * columns / shards;
  }
}
