package coref.store.worker;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.MemoryBudget;
import coref.dataflow.Packet;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.store.lsm.ShardView;
import coref.store.segment.Layer;
import coref.store.snapshot.Segment;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * One stage on one shard. It keeps nothing between runs, so it may run on any node, or twice.
 *
 * @param base the shard's segments in the snapshot that the epoch began from
 */
public record ShardTask(Stage stage, Sharding sharding, int shard, List<Segment> base)
    implements Serializable {

  /** What the stage wrote, sent and counted, and how long that took. */
  public record Result(StageWrites writes, List<Packet> packets, Counters counters, long nanos) {}

  /**
   * Runs the stage on this thread.
   *
   * @param earlier this shard's writes in the epoch's earlier stages, oldest first
   * @param received what the stage before sent to this shard, in any order
   */
  public Result run(TaskEnvironment environment, List<StageWrites> earlier, List<Packet> received) {
    long start = System.nanoTime();
    try (ShardView view = environment.segments().open(base)) {
      return environment.host(() -> run(view.layers(), earlier, received, start));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (RuntimeException e) {
      throw RedactedException.ifNeeded(e);
    }
  }

  /**
   * The same, for a shard that has no segments and a stage that needs no {@link TaskEnvironment}.
   */
  public Result runWithoutStorage(List<StageWrites> earlier, List<Packet> received) {
    return run(List.of(), earlier, received, System.nanoTime());
  }

  /** How many rows a task has looked up or scanned so far, in the shard that its stage is given. */
  public static long rowsRead(Shard shard) {
    return ((EpochShard) shard).rowsRead;
  }

  private Result run(
      List<Layer> layers, List<StageWrites> earlier, List<Packet> received, long start) {
    MemoryBudget budget = new MemoryBudget();
    EpochShard rows = new EpochShard(this, layers, earlier, budget);
    Counters counters = new Counters();
    List<Packet> sent = exchange(rows, received, budget, counters);
    return new Result(rows.pack(), sent, counters, System.nanoTime() - start);
  }

  /** The messages' buffers can be collected before the rows are packed. */
  private List<Packet> exchange(
      EpochShard rows, List<Packet> received, MemoryBudget budget, Counters counters) {
    return new Exchange(shard, sharding, received, budget).run(stage, rows, counters);
  }
}
