package coref.workers;

import coref.rpc.RpcClient.PeerAddress;
import coref.store.ExponentialBackoff;
import coref.workers.protocol.Outcome;
import coref.workers.protocol.View;
import coref.workers.stragglers.PassProfile;
import coref.workers.stragglers.Straggler;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * When a slow node leaves an attempt: once the rest of the pass would lose more to it than to the
 * move of its shards. That is priced by the nodes that would take them. A heavy shard would be as
 * slow elsewhere, so only time in which tasks were kept from the CPU counts.
 *
 * <p>All work is a mean shard's time in its tasks. See journal/the-price-of-a-replay.md.
 */
final class StragglerPolicy {
  private static final int SLOW_FACTOR = 3;
  private static final int MAX_MOVES = 3;
  private static final int NODES_PER_FURTHER_MOVE = 200;
  private static final ExponentialBackoff BACKOFF =
      new ExponentialBackoff(Duration.ofSeconds(1), 3);

  /** What a replayed stage takes besides its tasks. */
  private static final Duration BARRIER = Duration.ofMillis(100);

  /** Most slowness passes. So a node first has to cost this share of its replay. */
  private static final double MIN_DELAY_PER_REPLAY = 0.25;

  /** After so many times its replay, the estimate of what is left is no longer believed. */
  private static final double MAX_DELAY_PER_REPLAY = 3;

  /**
   * A sound node may lose this long to its host, or to the log or the files of a node that is gone.
   * Until it has been slow for longer, it first has to cost all of its replay.
   */
  private static final Duration MAX_STALL = Duration.ofSeconds(5);

  /**
   * @param work that of the stages in which the node was late
   */
  private record Delay(double nanos, double work) {
    Delay plus(Delay other) {
      return new Delay(nanos + other.nanos, work + other.work);
    }
  }

  private final DropHistory drops;
  private final ShardRunners runners;
  private final PassProfile profile;
  private final Map<PeerAddress, Delay> delays = new HashMap<>();
  private final Map<PeerAddress, Long> delaysInReplays = new HashMap<>();
  private int movesLeft;
  private int stagesEnded;
  private long workEnded;

  StragglerPolicy(DropHistory drops, ShardRunners runners, PassProfile profile) {
    this.drops = drops;
    this.runners = runners;
    this.profile = profile;
    movesLeft = MAX_MOVES + runners.nodes().size() / NODES_PER_FURTHER_MOVE;
  }

  /** Whether it should leave in the middle of a stage. */
  boolean shouldLeave(View view, Straggler straggler) {
    PeerAddress node = view.nodes.get(straggler.node());
    Delay inStage = new Delay(straggler.lateNanos(), straggler.usualNanos() / meanLoad());
    Delay delay = delays.getOrDefault(node, new Delay(0, 0)).plus(inStage);
    return shouldLeave(node, delay, workEnded + inStage.work, straggler.leftNanos());
  }

  /** The same for one that has turned slow unnoticed, and was given shards to replay. */
  boolean shouldLeaveReplay(View view, Straggler straggler) {
    PeerAddress node = view.nodes.get(straggler.node());
    long delay = delaysInReplays.getOrDefault(node, 0L) + straggler.lateNanos();
    return mayMove()
        && runners.isReplaceable(node)
        && delay > MAX_STALL.toNanos()
        && delay > replayNanos(runners.planMove(node, profile.shareDone()), workEnded);
  }

  void afterReplayedStage(View view, Outcome stage) {
    if (stage.lastNodeNanos > SLOW_FACTOR * stage.lastNodeCpuNanos) {
      long delay = stage.lastNodeNanos - stage.lastNodeCpuNanos;
      delaysInReplays.merge(view.nodes.get(stage.lastNode), delay, Long::sum);
    }
  }

  /** Counts a stage that has ended, under whichever distributor. */
  void addStage(long work) {
    stagesEnded++;
    workEnded += work;
  }

  /**
   * Takes the outcome of that stage, and names a node that should leave.
   *
   * @param stalling the nodes that say so themselves. Short tasks seldom show it, since most stalls
   *     fall between them
   */
  Optional<PeerAddress> afterStage(
      View view, Outcome stage, long stageNanos, List<PeerAddress> stalling) {
    long work = stage.taskNanos / view.shards();
    long others = (stage.nodeNanos - stage.lastNodeNanos) / Math.max(1, stage.nodesRun - 1);
    if (stalling.size() == 1) {
      return charge(stalling.get(0), new Delay(Math.max(0, stageNanos - others), work));
    }
    if (stage.nodesRun < 2
        || stage.lastNodeNanos <= SLOW_FACTOR * Math.max(others, stage.lastNodeCpuNanos)) {
      return Optional.empty();
    }
    return charge(
        view.nodes.get(stage.lastNode),
        new Delay(stage.lastNodeNanos - others, others / meanLoad()));
  }

  private Optional<PeerAddress> charge(PeerAddress node, Delay more) {
    Delay delay = delays.merge(node, more, Delay::plus);
    return Optional.of(node).filter(it -> shouldLeave(it, delay, workEnded, 0));
  }

  /**
   * Among many nodes some sound one is always late, and each that leaves makes its partners later.
   * So the least price doubles with each node that is already left out as slow.
   */
  private boolean shouldLeave(PeerAddress node, Delay delay, double workDone, long leftInStage) {
    long leastPrice = BACKOFF.after(drops.slowCount()).toNanos();
    if (!mayMove() || delay.nanos <= leastPrice || !runners.isReplaceable(node)) {
      return false;
    }
    ShardRunners.Move move = runners.planMove(node, profile.shareDone());
    double replay = replayNanos(move, workDone);
    boolean overdue = delay.nanos > leastPrice + MAX_DELAY_PER_REPLAY * replay;
    double workLeft = workDone * (1 / (overdue ? PassProfile.MIN_SHARE : profile.shareDone()) - 1);
    double ifItStays = leftInStage + workLeft * (delay.nanos + leftInStage) / (delay.work + 1);
    double ifItLeaves = leastPrice + replay + workLeft * Math.max(0, move.load() - meanLoad());
    boolean lasting = delay.nanos + delay.work * meanLoad() > MAX_STALL.toNanos();
    return delay.nanos > leastPrice + (lasting ? MIN_DELAY_PER_REPLAY : 1) * replay
        && ifItStays > ifItLeaves;
  }

  private double replayNanos(ShardRunners.Move move, double workDone) {
    return workDone * move.replayedShards() + stagesEnded * (double) BARRIER.toNanos();
  }

  private double meanLoad() {
    return (double) runners.shards() / runners.nodes().size();
  }

  boolean mayMove() {
    return movesLeft > 0;
  }

  void onMove() {
    movesLeft--;
  }
}
