package coref.cluster.shifts;

import java.io.Serializable;
import java.util.BitSet;
import java.util.List;

/** What a task tells the driver: any number of times how far it is, and then how it ended. */
sealed interface Reply extends Serializable {

  /** It has begun this shard, and is done with those before. */
  record Reached(int shard) implements Reply {}

  /**
   * The task has left a shuffle file.
   *
   * @param filled the file's partitions that are not empty
   * @param outcomes for each shard that it ran
   * @param exchangeNanos what it took to fetch the input, and to write the file
   */
  record Done(
      Block.Holder holder, long task, BitSet filled, List<Outcome> outcomes, long exchangeNanos)
      implements Reply {

    /** Null if all of these partitions are empty. */
    Block block(int first, int last) {
      int from = filled.nextSetBit(first);
      return from < 0 || from > last
          ? null
          : new Block(holder, task, from, filled.previousSetBit(last));
    }
  }

  /** Another executor did not hand over a block. */
  record Undelivered(String executor, String why) implements Reply {}

  record Failed(String why) implements Reply {}
}
