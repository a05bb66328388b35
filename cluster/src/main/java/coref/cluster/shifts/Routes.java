package coref.cluster.shifts;

import java.io.Serializable;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Which way a stage's mail goes, and what the partitions of its shuffle files hold.
 *
 * <p>A <em>bundle</em> is the shards of one task when the stage began. With few bundles, a task
 * leaves one block for each. With many, they stand in a square grid and each is also a
 * <em>relay</em>: a task leaves one block for each row, a relay in that row collects the blocks of
 * its share of the senders, and leaves one for each column. So a task reads about as many blocks as
 * the grid is wide. Only a shard with a great deal of mail still sends it straight, since moving it
 * twice would cost more than the blocks that it saves.
 *
 * @param bundleOf for each shard
 * @param rows of the grid
 * @param straightBytes a shard that sends this much or more uses no relay
 */
record Routes(char[] bundleOf, int bundles, int rows, long straightBytes) implements Serializable {

  /**
   * When mail goes in two hops.
   *
   * @param twoAbove with more bundles than this
   * @param straightBytes unless a shard has this much for each of them
   */
  record Hops(int twoAbove, long straightBytes) {}

  static Routes of(List<List<Integer>> bundles, Hops hops) {
    char[] bundleOf = new char[bundles.stream().mapToInt(List::size).sum()];
    for (int bundle = 0; bundle < bundles.size(); bundle++) {
      for (int shard : bundles.get(bundle)) {
        bundleOf[shard] = (char) bundle;
      }
    }
    int count = bundles.size();
    int rows = (int) Math.round(Math.sqrt(count));
    return new Routes(
        bundleOf, count, rows, count > hops.twoAbove ? count * hops.straightBytes : 0);
  }

  int shards() {
    return bundleOf.length;
  }

  /** For each shard, the partition that holds the mail to it. A bundle's are one block. */
  int[] partitions() {
    int[] next = new int[bundles + 1];
    for (char bundle : bundleOf) {
      next[bundle + 1]++;
    }
    for (int bundle = 1; bundle < bundles; bundle++) {
      next[bundle] += next[bundle - 1];
    }
    int[] partitions = new int[shards()];
    Arrays.setAll(partitions, shard -> next[bundleOf[shard]]++);
    return partitions;
  }

  /** The partition that holds the mail for the relay in a row. */
  int relayPartition(int row) {
    return shards() + row;
  }

  /** The partition that holds the writes of a task's first, second ... shard. */
  int writesPartition(int place) {
    return shards() + rows + place;
  }

  /** It depends on the shard alone, so a shard that runs again takes the same way. */
  boolean isRelayed(Outcome shard) {
    return shard.bytesSent() > 0 && shard.bytesSent() < straightBytes;
  }

  int row(int bundle) {
    return bundle % rows;
  }

  /** The bundles of a row. */
  IntStream members(int row) {
    return IntStream.range(0, width(row)).map(column -> column * rows + row);
  }

  /** The relay that passes on a bundle's mail to a row. */
  int relay(int sender, int row) {
    return (int) ((long) sender * width(row) / bundles) * rows + row;
  }

  /** The bundles whose mail passes through a relay. */
  IntStream senders(int relay) {
    int width = width(row(relay));
    int column = relay / rows;
    return IntStream.range(
        (column * bundles + width - 1) / width, ((column + 1) * bundles + width - 1) / width);
  }

  private int width(int row) {
    return (bundles - row + rows - 1) / rows;
  }
}
