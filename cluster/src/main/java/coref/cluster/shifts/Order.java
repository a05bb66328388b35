package coref.cluster.shifts;

import java.io.Serializable;
import java.time.Duration;
import java.util.List;

/**
 * What one task is to do of a step, and where it finds its input.
 *
 * @param parts shards, or relays
 * @param mail the blocks that hold the mail to those parts, among other mail: see {@link
 *     Block#pack}
 * @param rows for each shard; empty for relays
 * @param patience how long to wait for a block
 */
record Order(List<Integer> parts, byte[] mail, List<Rows> rows, Duration patience)
    implements Serializable {

  static final Order EMPTY = new Order(List.of(), new byte[0], List.of(), Duration.ZERO);

  /**
   * Where a shard's rows are.
   *
   * @param segments those that the epoch began from
   * @param writes the blocks with its writes in the earlier stages, oldest first
   */
  record Rows(byte[] segments, byte[] writes) implements Serializable {}
}
