package coref.cluster.spark;

import java.io.Serializable;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Which way mail goes between shards, for the length of an epoch.
 *
 * <p>A <em>bundle</em> is the shards of one task when the epoch began. With few bundles, a task
 * leaves one block for each. With many, they stand in a square grid and each is also a
 * <em>relay</em>: a task leaves one block for each row, a relay in that row collects the blocks of
 * its share of the senders, and leaves one for each column. So a task reads about as many blocks as
 * the grid is wide.
 *
 * @param bundleOf for each shard
 * @param rows 1 if mail goes in one hop
 */
record Routes(char[] bundleOf, int bundles, int rows) implements Serializable {

  static Routes of(List<List<Integer>> bundles, int twoHopsAbove) {
    char[] bundleOf = new char[bundles.stream().mapToInt(List::size).sum()];
    for (int bundle = 0; bundle < bundles.size(); bundle++) {
      for (int shard : bundles.get(bundle)) {
        bundleOf[shard] = (char) bundle;
      }
    }
    int count = bundles.size();
    return new Routes(
        bundleOf, count, count > twoHopsAbove ? (int) Math.round(Math.sqrt(count)) : 1);
  }

  int shards() {
    return bundleOf.length;
  }

  boolean hasRelays() {
    return rows > 1;
  }

  int row(int bundle) {
    return bundle % rows;
  }

  int column(int bundle) {
    return bundle / rows;
  }

  int columns() {
    return width(0);
  }

  /** The bundles of a row. */
  IntStream members(int row) {
    return IntStream.range(0, width(row)).map(column -> column * rows + row);
  }

  /** The relay that passes on a bundle's mail to a row. */
  int relay(int sender, int row) {
    return (int) ((long) sender * width(row) / bundles) * rows + row;
  }

  private int width(int row) {
    return (bundles - row + rows - 1) / rows;
  }
}
