package coref.cluster.shifts;

import coref.inference.stage.Tally;
import coref.store.epoch.ShardTask;
import java.io.Serializable;

/** How a stage went on one shard. */
record Outcome(int shard, Tally tally, long bytesWritten, long bytesSent, long nanos)
    implements Serializable {

  static Outcome of(int shard, ShardTask.Result result) {
    long sent = result.packets().stream().mapToLong(packet -> packet.bytes().length).sum();
    return new Outcome(shard, result.tally(), result.writes().bytes().length, sent, result.nanos());
  }

  /** Whether another run of the stage can have given the same bytes, as it must. */
  boolean agreesWith(Outcome other) {
    return bytesWritten == other.bytesWritten && bytesSent == other.bytesSent;
  }
}
