package coref.workers;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import coref.rpc.RpcClient.PeerAddress;
import coref.store.ExponentialBackoff;
import coref.workers.protocol.Outcome;
import coref.workers.protocol.View;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * When a slow node leaves an attempt: once it has cost more than moving its shards would. A heavy
 * shard would be as slow elsewhere, so only time in which tasks were kept from the CPU counts.
 */
final class StragglerPolicy {
  private static final int SLOW_FACTOR = 3;
  private static final int MAX_MOVES = 3;
  private static final int NODES_PER_FURTHER_MOVE = 200;
  private static final ExponentialBackoff BACKOFF =
      new ExponentialBackoff(Duration.ofSeconds(1), 3);

  private final DropHistory drops;
  private final Map<PeerAddress, Long> delays = new HashMap<>();
  private int movesLeft;

  /** A mean shard's work so far. */
  private long replayNanos;

  StragglerPolicy(DropHistory drops, int nodes) {
    this.drops = drops;
    movesLeft = MAX_MOVES + nodes / NODES_PER_FURTHER_MOVE;
  }

  /**
   * Among many nodes some sound one is always late, and each that leaves makes its partners later.
   * So the delay that is tolerated doubles with each node that is already left out as slow.
   */
  private long moveNanos() {
    return replayNanos + BACKOFF.after(drops.slowCount()).toNanos();
  }

  /** How long a row's leader waits for a starved node during a stage; 0 for any time. */
  long patienceMillis() {
    return movesLeft > 0 ? NANOSECONDS.toMillis(moveNanos()) : 0;
  }

  /**
   * Takes the outcome of a stage, and names a node that should leave.
   *
   * @param stalling the nodes that say so themselves. Short tasks seldom show it, since most stalls
   *     fall between them
   */
  Optional<PeerAddress> afterStage(
      View view, Outcome stage, long stageNanos, List<PeerAddress> stalling) {
    replayNanos += stage.taskNanos / view.shards();
    long others = (stage.nodeNanos - stage.lastNodeNanos) / Math.max(1, stage.nodesRun - 1);
    if (stalling.size() == 1) {
      return charge(stalling.get(0), Math.max(0, stageNanos - others));
    }
    if (stage.nodesRun < 2
        || stage.lastNodeNanos <= SLOW_FACTOR * Math.max(others, stage.lastNodeCpuNanos)) {
      return Optional.empty();
    }
    return charge(view.nodes.get(stage.lastNode), stage.lastNodeNanos - others);
  }

  private Optional<PeerAddress> charge(PeerAddress node, long nanos) {
    long delay = delays.merge(node, nanos, Long::sum);
    return movesLeft > 0 && delay > moveNanos() ? Optional.of(node) : Optional.empty();
  }

  boolean mayMove() {
    return movesLeft > 0;
  }

  void onMove() {
    movesLeft--;
  }
}
