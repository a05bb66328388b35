package coref.workers.executor;

import coref.rpc.RpcMethod;
import coref.rpc.Scheduler;
import coref.workers.protocol.Failure;
import coref.workers.protocol.Outcome;
import java.time.Duration;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;

/**
 * A row's leader looks for a node that is starved during a stage. One that is late because its
 * shard is heavy has used more CPU than the others, and is left alone. So is one that has run its
 * tasks, and waits for a slow node to take its mail. Used on the event loop only.
 */
final class StragglerWatch {
  private static final int SLOW_FACTOR = 3;

  private final Scheduler loop;
  private final Peers peers;
  private final Duration patience;
  private final long began;
  private final BitSet running = new BitSet();
  private final CompletableFuture<Outcome> verdict = new CompletableFuture<>();
  private int finished;
  private long finishedCpuNanos;

  /** How long the first half of the row has taken; or null. */
  private Duration usual;

  /**
   * @param patienceMillis about what moving a node's shards would cost now; 0 to wait for any node
   */
  StragglerWatch(Scheduler loop, Peers peers, long patienceMillis) {
    this.loop = loop;
    this.peers = peers;
    began = loop.nanoTime();
    patience = Duration.ofMillis(patienceMillis);
  }

  CompletableFuture<Outcome> watch(int node, CompletableFuture<Outcome> run) {
    running.set(node);
    return run.whenComplete((done, never) -> loop.execute(() -> ended(node, done)));
  }

  /** Completes only if a node should leave. */
  CompletableFuture<Outcome> verdict() {
    return verdict;
  }

  private void ended(int node, Outcome outcome) {
    running.clear(node);
    finishedCpuNanos += outcome.lastNodeCpuNanos;
    if (++finished > running.cardinality() && usual == null && !patience.isZero()) {
      usual = loop.since(began);
      running.stream().forEach(this::judgeLater);
    }
  }

  private void judgeLater(int node) {
    loop.schedule(patience, () -> judge(node));
  }

  private void judge(int node) {
    if (running.get(node) && !verdict.isDone()) {
      var unused =
          peers
              .call(node, RpcMethod.PROGRESS, peers.view().message(0).toBytes())
              .thenAcceptAsync(answer -> judge(node, answer), loop);
    }
  }

  private void judge(int node, Outcome soFar) {
    if (soFar.failed() || soFar.nodesRun > 0 || !running.get(node)) {
      return;
    }
    if (nanosLeft(soFar) >= 2 * patience.toNanos()) {
      verdict.complete(
          Outcome.of(Failure.of(Failure.Kind.SLOW, node, peers.self(), "it is starved of CPU")));
    } else {
      judgeLater(node);
    }
  }

  /**
   * By the CPU time that it has yet to use. Small tasks use too little to tell, so a node that is
   * far behind and hardly computes is taken to need as long again as it is late.
   */
  private double nanosLeft(Outcome soFar) {
    long elapsed = loop.nanoTime() - began;
    double share = (soFar.lastNodeCpuNanos + 1.0) * finished / finishedCpuNanos;
    boolean farBehind =
        soFar.lastNodeNanos > SLOW_FACTOR * Math.max(usual.toNanos(), soFar.lastNodeCpuNanos);
    return Math.max(elapsed * (1 / share - 1), farBehind ? elapsed - usual.toNanos() : 0);
  }
}
