package coref.workers.executor;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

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
  private final Scheduler loop;
  private final Peers peers;
  private final long patienceMillis;
  private final long began;
  private final BitSet running = new BitSet();
  private final CompletableFuture<Outcome> verdict = new CompletableFuture<>();
  private int finished;
  private long finishedCpuNanos;
  private boolean timing;

  /**
   * @param patienceMillis about what moving a node's shards would cost now; 0 to wait for any node
   */
  StragglerWatch(Scheduler loop, Peers peers, long patienceMillis) {
    this.loop = loop;
    this.peers = peers;
    began = loop.nanoTime();
    this.patienceMillis = patienceMillis;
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
    if (++finished > running.cardinality() && !timing && patienceMillis > 0) {
      timing = true;
      loop.schedule(Duration.ofMillis(patienceMillis), () -> running.stream().forEach(this::judge));
    }
  }

  private void judge(int node) {
    var unused =
        peers
            .call(node, RpcMethod.PROGRESS, peers.view().message(0).toBytes())
            .thenAcceptAsync(answer -> judge(node, answer), loop);
  }

  private void judge(int node, Outcome soFar) {
    double share = (soFar.lastNodeCpuNanos + 1.0) * finished / finishedCpuNanos;
    double leftNanos = (loop.nanoTime() - began) * (1 / share - 1);
    if (!soFar.failed()
        && soFar.nodesRun == 0
        && running.get(node)
        && leftNanos > 2 * MILLISECONDS.toNanos(patienceMillis)) {
      verdict.complete(
          Outcome.of(Failure.of(Failure.Kind.SLOW, node, peers.self(), "it is starved of CPU")));
    }
  }
}
