package coref.spark;

import coref.dataflow.Counters;
import coref.dataflow.Packet;
import coref.dataflow.Stage;
import java.io.IOException;
import java.io.Serializable;
import java.util.List;

/** Opens one shard on whichever executor Spark has chosen, and runs a stage on it. */
public interface ShardRunner extends Serializable {
  /**
   * A pure function, since Spark reruns and duplicates tasks.
   *
   * @param earlierWrites the non-empty writes of this shard's earlier stages, oldest first
   * @param received what the previous stage sent to this shard, in any order
   */
  Result run(Stage stage, List<byte[]> earlierWrites, List<Packet> received) throws IOException;

  /**
   * @param writes what the stage changed, in a format of the runner's choice; empty for nothing
   */
  record Result(byte[] writes, List<Packet> sent, Counters counters) {}
}
