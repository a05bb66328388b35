package coref.cluster.shifts;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.function.BiConsumer;

/**
 * An executor's shuffle files, and its way to the others'. An attempt at an epoch is one shuffle,
 * and each task leaves one file in it.
 */
interface Shuffle {

  /** Another executor did not hand over a block. */
  final class UndeliveredException extends IOException {
    private static final long serialVersionUID = 1L;

    final String executor;

    UndeliveredException(Block block, String why) {
      super(why);
      this.executor = block.holder().executor();
    }
  }

  Block.Holder holder();

  /** Each partition is its pieces, back to back. Fails rather than fill the disk. */
  void write(int shuffle, long task, SortedMap<Integer, List<byte[]>> partitions)
      throws IOException;

  /**
   * Hands each partition of these blocks to the reader, on this thread, in any order.
   *
   * @param patience how long to wait for the next block
   */
  void fetch(
      int shuffle, Collection<Block> wanted, Duration patience, BiConsumer<Block, byte[]> reader)
      throws IOException, InterruptedException;
}
