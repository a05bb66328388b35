package coref.spark;

import coref.inference.stage.Packet;
import coref.inference.stage.Stage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.apache.spark.TaskContext;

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

  static Iterator<ShardState> addWrites(Iterator<ShardState> only, Iterator<byte[]> writes) {
    ShardState state = only.next();
    writes.forEachRemaining(state.writes::add);
    return List.of(state).iterator();
  }

  static Iterator<ShardState> addMail(Iterator<ShardState> only, Iterator<byte[]> batches) {
    ShardState state = only.next();
    state.received.addAll(PacketBatches.decode(batches));
    return List.of(state).iterator();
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
