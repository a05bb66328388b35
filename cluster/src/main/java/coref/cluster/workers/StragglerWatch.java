package coref.cluster.workers;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import coref.cluster.rpc.EventLoop;
import coref.cluster.rpc.RpcMethod;
import coref.model.codec.ByteReader;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;

/**
 * A row's leader looks for a node that is starved during a stage. One that is late because its
 * shard is heavy has used more CPU than the others, and is left alone. Used on the event loop only.
 */
final class StragglerWatch {
  private final EventLoop loop;
  private final View view;
  private final Outbox.Caller caller;
  private final long patienceMillis;
  private final long began = System.nanoTime();
  private final BitSet running = new BitSet();
  private final CompletableFuture<Outcome> verdict = new CompletableFuture<>();
  private int finished;
  private long finishedCpuNanos;
  private boolean timing;

  /**
   * @param patienceMillis about what moving a node's shards would cost now; 0 to wait for any node
   */
  StragglerWatch(EventLoop loop, View view, Outbox.Caller caller, long patienceMillis) {
    this.loop = loop;
    this.view = view;
    this.caller = caller;
    this.patienceMillis = patienceMillis;
  }

  CompletableFuture<Outcome> watch(int node, CompletableFuture<Outcome> run) {
    running.set(node);
    return run.whenComplete((done, never) -> loop.runInlineOrSchedule(() -> ended(node, done)));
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
      loop.vertx().setTimer(patienceMillis, timer -> running.stream().forEach(this::judge));
    }
  }

  private void judge(int node) {
    var unused =
        caller
            .call(node, RpcMethod.PROGRESS, view.message(0).toBytes())
            .thenAcceptAsync(answer -> judge(node, new ByteReader(answer).varint()), loop);
  }

  private void judge(int node, long cpuNanos) {
    double share = (cpuNanos + 1.0) * finished / finishedCpuNanos;
    double leftNanos = (System.nanoTime() - began) * (1 / share - 1);
    if (running.get(node) && leftNanos > 2 * MILLISECONDS.toNanos(patienceMillis)) {
      verdict.complete(
          Outcome.failed(Outcome.Fault.SLOW, node, new TimeoutException("it is starved of CPU")));
    }
  }
}
