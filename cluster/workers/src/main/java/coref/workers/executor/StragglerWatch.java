package coref.workers.executor;

import coref.rpc.RpcMethod;
import coref.rpc.Scheduler;
import coref.workers.protocol.Outcome;
import coref.workers.protocol.OutcomeCollector;
import coref.workers.stragglers.Straggler;
import java.time.Duration;
import java.util.BitSet;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A row's leader looks for nodes that are starved during a stage. One that is late because its
 * shard is heavy has used more CPU than the others, and is left alone. So is one that has run its
 * tasks, and waits for a slow node to take its mail. Used on the event loop only.
 */
final class StragglerWatch {
  private static final int SLOW_FACTOR = 3;
  private static final Duration MIN_DELAY = Duration.ofMillis(500);

  /** The estimate for a node that has used no CPU at all. */
  private static final double MIN_SHARE_DONE = 0.01;

  private final Scheduler loop;
  private final Peers peers;
  private final long began;
  private final BitSet running = new BitSet();
  private int finished;
  private long finishedCpuNanos;

  /** How long the first half of the row has taken; or null. */
  private Duration usual;

  StragglerWatch(Scheduler loop, Peers peers) {
    this.loop = loop;
    this.peers = peers;
    began = loop.nanoTime();
  }

  CompletableFuture<Outcome> watch(int node, CompletableFuture<Outcome> run) {
    running.set(node);
    return run.whenComplete((done, never) -> loop.execute(() -> ended(node, done)));
  }

  private void ended(int node, Outcome outcome) {
    running.clear(node);
    finishedCpuNanos += outcome.lastNodeCpuNanos;
    if (++finished > running.cardinality() && usual == null) {
      usual = loop.since(began);
    }
  }

  /**
   * Asks the nodes that are late how far they have come. It never fails.
   *
   * @param replaying whether too few of the row are at work to compare them
   */
  CompletableFuture<Outcome> stragglers(boolean replaying) {
    OutcomeCollector all = new OutcomeCollector();
    Duration due = replaying ? Duration.ZERO : usual;
    if (due != null && loop.since(began).minus(due).compareTo(MIN_DELAY) > 0) {
      byte[] question = peers.view().message(0).toBytes();
      for (int node : running.stream().toArray()) {
        CompletableFuture<Outcome> answer = peers.call(node, RpcMethod.PROGRESS, question);
        all.expect(answer.thenApplyAsync(soFar -> judge(node, soFar, replaying), loop));
      }
    }
    return all.close();
  }

  private Outcome judge(int node, Outcome soFar, boolean replaying) {
    Outcome verdict = new Outcome();
    if (!soFar.failed() && soFar.nodesRun == 0 && running.get(node)) {
      (replaying ? byItself(node, soFar) : againstRow(node, soFar))
          .ifPresent(verdict.stragglers::add);
    }
    return verdict;
  }

  private static Optional<Straggler> byItself(int node, Outcome soFar) {
    long cpu = soFar.lastNodeCpuNanos;
    return soFar.lastNodeNanos > SLOW_FACTOR * cpu
        ? Optional.of(new Straggler(node, cpu, soFar.lastNodeNanos - cpu, 0))
        : Optional.empty();
  }

  private Optional<Straggler> againstRow(int node, Outcome soFar) {
    long elapsed = loop.nanoTime() - began;
    long left = (long) nanosLeft(soFar, elapsed);
    return left > 0 && elapsed + left > SLOW_FACTOR * usual.toNanos()
        ? Optional.of(new Straggler(node, usual.toNanos(), elapsed - usual.toNanos(), left))
        : Optional.empty();
  }

  /**
   * By the CPU time that it has yet to use. Small tasks use too little to tell, so a node that is
   * far behind and hardly computes is taken to need as long again as it is late.
   */
  private double nanosLeft(Outcome soFar, long elapsed) {
    double share =
        Math.max(MIN_SHARE_DONE, (soFar.lastNodeCpuNanos + 1.0) * finished / finishedCpuNanos);
    boolean farBehind =
        soFar.lastNodeNanos > SLOW_FACTOR * Math.max(usual.toNanos(), soFar.lastNodeCpuNanos);
    return Math.max(elapsed * (1 / share - 1), farBehind ? elapsed - usual.toNanos() : 0);
  }
}
