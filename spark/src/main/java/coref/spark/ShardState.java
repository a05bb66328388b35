package coref.spark;

import coref.inference.stage.Packet;
import coref.inference.stage.Stage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.function.FlatMapFunction2;
import scala.Tuple2;

/** One shard between two stages, as a task assembles it from its inputs. It is never serialized. */
public final class ShardState {
  private final long startNanos = System.nanoTime();
  private final int index = TaskContext.getPartitionId();
  private final ShardRunner runner;
  private final List<byte[]> writes = new ArrayList<>();
  private List<Packet> received = new ArrayList<>();

  private ShardState(ShardRunner runner) {
    this.runner = runner;
  }

  static Iterator<ShardState> open(Iterator<ShardRunner> runner) {
    return List.of(new ShardState(runner.next())).iterator();
  }

  /**
   * Adds a partition's records to the shard. Every task deserializes one of these for each earlier
   * stage, and a constant costs less than a lambda.
   */
  enum Add
      implements
          FlatMapFunction2<Iterator<ShardState>, Iterator<Tuple2<Integer, byte[]>>, ShardState> {
    WRITES,
    MAIL;

    @Override
    public Iterator<ShardState> call(
        Iterator<ShardState> only, Iterator<Tuple2<Integer, byte[]>> records) {
      ShardState state = only.next();
      if (this == WRITES) {
        records.forEachRemaining(record -> state.writes.add(record._2()));
      } else {
        records.forEachRemaining(record -> PacketBatches.decode(record._2(), state.received));
      }
      return List.of(state).iterator();
    }
  }

  /** Runs a stage on the shard as it is now. The mail is released afterwards. */
  public ShardRunner.Result run(Stage stage) throws IOException {
    List<Packet> mail = received;
    received = List.of();
    return runner.run(stage, writes, mail);
  }

  int index() {
    return index;
  }

  long startNanos() {
    return startNanos;
  }
}
