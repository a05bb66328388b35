package coref.cluster.spark;

import coref.inference.stage.Packet;
import coref.store.epoch.Writes;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.shuffle.ShuffleHandle;
import scala.Product2;
import scala.collection.Iterator;

/**
 * What a stage left in Spark's shuffle. Partition {@code t} has the packets to the shards of task
 * {@code t}, and one more partition has the writes. There a task on another node can read them, and
 * if they are lost Spark knows how to compute them again.
 */
record StageOutput(int stage, ShuffleHandle shuffle, int tasks) implements Serializable {

  /** A record of the last partition. */
  record Written(int shard, Writes writes) implements Serializable {}

  static int writesPartition(int tasks) {
    return tasks;
  }

  /** The packets to the calling task's shards. */
  List<Packet> packets(TaskContext task) {
    return read(Packet.class, 0, tasks, task.partitionId(), task);
  }

  /** The writes of one of the calling task's shards, which must have written something. */
  Writes writesOf(int shard, TaskContext task) {
    int self = task.partitionId();
    return read(Written.class, self, self + 1, writesPartition(tasks), task).stream()
        .filter(written -> written.shard() == shard)
        .findAny()
        .orElseThrow()
        .writes();
  }

  private <T> List<T> read(
      Class<T> type, int firstSender, int endSender, int partition, TaskContext task) {
    Iterator<Product2<Integer, Object>> records =
        SparkEnv.get()
            .blockingShuffleManager()
            .<Integer, Object>getReader(
                shuffle,
                firstSender,
                endSender,
                partition,
                partition + 1,
                task,
                task.taskMetrics().createTempShuffleReadMetrics())
            .read();
    List<T> values = new ArrayList<>();
    while (records.hasNext()) {
      values.add(type.cast(records.next()._2()));
    }
    return values;
  }
}
