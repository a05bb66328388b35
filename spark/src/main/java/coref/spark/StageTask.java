package coref.spark;

import coref.inference.dataflow.Counters;
import coref.inference.dataflow.Packet;
import coref.inference.dataflow.Stage;
import coref.spark.ShuffleLayout.Delivery;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.function.PairFlatMapFunction;
import org.apache.spark.util.CollectionAccumulator;
import org.apache.spark.util.TaskCompletionListener;
import scala.Tuple2;

/**
 * The executor's side: runs a stage on one shard, and keys its output by shuffle partition.
 *
 * @param cacheKey for its writes, or null if Spark is to cache them
 */
record StageTask(
    Stage stage,
    ShuffleLayout layout,
    WriteCache.StageKey cacheKey,
    CollectionAccumulator<TaskReport> reports)
    implements PairFlatMapFunction<Iterator<ShardState>, Integer, byte[]> {

  @Override
  public Iterator<Tuple2<Integer, byte[]>> call(Iterator<ShardState> only) throws IOException {
    ShardState shard = only.next();
    long began = System.nanoTime();
    ShardRunner.Result result = shard.run(stage);
    long bytesSent = result.sent().stream().mapToLong(packet -> packet.bytes().length).sum();
    long stageNanos = System.nanoTime() - began;
    if (cacheKey != null) {
      WriteCache.put(cacheKey, shard.index(), result.writes());
    }
    Delivery route = layout.route(bytesSent);
    List<Packet> piggyback = route == Delivery.PIGGYBACK ? result.sent() : List.of();
    reportAtEnd(shard, result, stageNanos, bytesSent, PacketBatches.encode(piggyback));

    Iterator<Tuple2<Integer, byte[]>> messages =
        PacketBatches.encode(
            route == Delivery.PIGGYBACK ? List.of() : result.sent(),
            route == Delivery.RELAYED ? layout::relayPartition : Packet::to);
    if (result.writes().length == 0) {
      return messages;
    }
    int partition = layout.writes().first() + shard.index();
    Iterator<Tuple2<Integer, byte[]>> writes =
        List.of(new Tuple2<>(partition, result.writes())).iterator();
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return writes.hasNext() || messages.hasNext();
      }

      @Override
      public Tuple2<Integer, byte[]> next() {
        return writes.hasNext() ? writes.next() : messages.next();
      }
    };
  }

  /** By then the shuffle file is written. Spark drops the report of a task that fails. */
  private void reportAtEnd(
      ShardState shard,
      ShardRunner.Result result,
      long stageNanos,
      long bytesSent,
      byte[] piggyback) {
    int index = shard.index();
    long startNanos = shard.startNanos();
    Counters counters = result.counters();
    long bytesWritten = result.writes().length;
    String executor = SparkEnv.get().executorId();
    TaskCompletionListener report =
        context -> {
          long exchangeNanos = System.nanoTime() - startNanos - stageNanos;
          reports.add(
              new TaskReport(
                  index,
                  executor,
                  counters,
                  stageNanos,
                  exchangeNanos,
                  bytesSent,
                  bytesWritten,
                  piggyback));
        };
    TaskContext.get().addTaskCompletionListener(report);
  }
}
