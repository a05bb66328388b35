package coref.spark;

import coref.dataflow.Packet;
import coref.dataflow.Stage;
import java.io.IOException;
import java.util.List;

/** One shard between two stages, as a task assembles it from its inputs. It is never serialized. */
public final class ShardState {
  private final int index;
  private final ShardRunner runner;
  private final List<byte[]> writes;
  private List<Packet> received;

  ShardState(int index, ShardRunner runner, List<byte[]> writes, List<Packet> received) {
    this.index = index;
    this.runner = runner;
    this.writes = writes;
    this.received = received;
  }

  /** Runs a stage on the shard as it is now. The messages are released afterwards. */
  public ShardRunner.Result run(Stage stage) throws IOException {
    List<Packet> messages = received;
    received = List.of();
    return runner.run(stage, writes, messages);
  }

  int index() {
    return index;
  }
}
