package coref.cluster.spark;

import coref.inference.stage.Tally;
import coref.store.epoch.ShardTask;
import java.io.Serializable;

/**
 * What a task tells the driver.
 *
 * @param node where it ran
 * @param wrote whether it changed any row
 */
record Outcome(int shard, String node, Tally tally, boolean wrote, long bytesSent, long nanos)
    implements Serializable {

  static Outcome of(int shard, String node, ShardTask.Result result) {
    long sent = result.packets().stream().mapToLong(packet -> packet.bytes().length).sum();
    return new Outcome(
        shard, node, result.tally(), !result.writes().isEmpty(), sent, result.nanos());
  }
}
