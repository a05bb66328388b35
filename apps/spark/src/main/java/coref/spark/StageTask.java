package coref.spark;

import coref.dataflow.Packet;
import coref.dataflow.Stage;
import coref.spark.ShuffleLayout.Delivery;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import org.apache.spark.api.java.function.PairFlatMapFunction;
import org.apache.spark.util.CollectionAccumulator;
import scala.Tuple2;

/** The executor's side: runs a stage on one shard, and keys its output by shuffle partition. */
record StageTask(Stage stage, ShuffleLayout layout, CollectionAccumulator<TaskReport> reports)
    implements PairFlatMapFunction<Iterator<ShardState>, Integer, byte[]> {

  @Override
  public Iterator<Tuple2<Integer, byte[]>> call(Iterator<ShardState> only) throws IOException {
    ShardState shard = only.next();
    ShardRunner.Result result = shard.run(stage);
    long bytesSent = result.sent().stream().mapToLong(packet -> packet.bytes().length).sum();
    Delivery route = layout.route(bytesSent);
    List<Packet> piggyback = route == Delivery.PIGGYBACK ? result.sent() : List.of();
    // Spark drops the report of a task that fails.
    reports.add(
        new TaskReport(
            shard.index(),
            result.counters(),
            bytesSent,
            result.writes().length,
            PacketBatches.encode(piggyback)));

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
}
