package coref.spark;

import coref.inference.dataflow.Packet;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The relays for messages that take two hops: a row for each group of senders, and a column for
 * each group of recipients. The shards of an executor are in one group, and a relay always runs on
 * the same executor of its row. So an executor fetches from about 2√executors others, and always
 * the same ones. Each further one would cost a connection and a key exchange.
 */
final class RelayGrid implements Serializable {
  private static final long serialVersionUID = 1L;

  private final int rows;
  private final int columns;

  /** By shard, its place when the shards are sorted by executor. */
  private final int[] ranks;

  /** One shard of each executor, in that order. */
  private final transient List<Integer> firstShards = new ArrayList<>();

  /**
   * @param executors by shard, any name for where it runs. If all are the same, that is unknown
   * @param shardsPerRelay a relay carries this many shards' messages, or less if cores would be
   *     idle
   */
  RelayGrid(List<String> executors, int cores, int shardsPerRelay) {
    int shards = executors.size();
    List<Integer> sorted =
        IntStream.range(0, shards).boxed().sorted(Comparator.comparing(executors::get)).toList();
    ranks = new int[shards];
    for (int rank = 0; rank < shards; rank++) {
      int shard = sorted.get(rank);
      ranks[shard] = rank;
      if (rank == 0 || !executors.get(shard).equals(executors.get(sorted.get(rank - 1)))) {
        firstShards.add(shard);
      }
    }
    // A few larger executors must not lead to a second relay on the others' cores.
    int evenCores = Math.max(1, cores / firstShards.size()) * firstShards.size();
    int relays = Math.max(Math.min(shards, evenCores), shards / shardsPerRelay);
    rows = (int) Math.sqrt(relays);
    columns = relays / rows;
  }

  int size() {
    return rows * columns;
  }

  int relayOf(Packet packet) {
    int row = ranks[packet.from()] * rows / ranks.length;
    return row * columns + ranks[packet.to()] * columns / ranks.length;
  }

  /** The shard on whose executor the relay runs. Only the driver knows. */
  int hostShardOf(int relay) {
    return firstShards.get((int) ((long) relay * firstShards.size() / size()));
  }
}
