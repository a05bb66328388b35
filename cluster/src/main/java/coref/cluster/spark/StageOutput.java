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
import scala.Tuple2;
import scala.collection.Iterator;

/**
 * What a stage left in Spark's shuffle. Partition {@code s} has the packets to shard {@code s}, and
 * one more partition has each task's writes. There a task on another node can read them, and if
 * they are lost Spark knows how to compute them again.
 */
record StageOutput(int stage, ShuffleHandle shuffle, int shards) implements Serializable {

  static int partitions(int shards) {
    return shards + 1;
  }

  /** One task's output, each piece with its partition. */
  static List<Product2<Integer, Object>> records(List<Packet> packets, Writes writes, int shards) {
    List<Product2<Integer, Object>> records = new ArrayList<>();
    packets.forEach(packet -> records.add(new Tuple2<>(packet.to(), packet)));
    if (!writes.isEmpty()) {
      records.add(new Tuple2<>(shards, writes));
    }
    return records;
  }

  List<Packet> packetsTo(int shard, TaskContext task) {
    return read(Packet.class, 0, shards, shard, task);
  }

  /** Only for a shard that wrote something. */
  Writes writesOf(int shard, TaskContext task) {
    return read(Writes.class, shard, shard + 1, shards, task).get(0);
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
