package coref.workers;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.dataflow.codec.ByteWriter;
import coref.rpc.RpcMethod;
import coref.workers.protocol.EncodedStage;
import coref.workers.protocol.Failure;
import coref.workers.protocol.Outcome;
import coref.workers.protocol.OutcomeCollector;
import coref.workers.protocol.RunOrder;
import coref.workers.protocol.SilenceWatch;
import coref.workers.protocol.StageHistory;
import coref.workers.protocol.View;
import coref.workers.stragglers.Straggler;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;

/**
 * Sends the orders of one view to the rows' leaders.
 *
 * <p>A stage that some shards are past takes two. One has the shards that are behind run it, and
 * only their nodes meet at its barrier. The other has the rest resend their mail and repeat their
 * answers. That needs no task and no code, so it is given some stages in advance, while the former
 * compute. See journal/the-price-of-a-replay.md.
 */
final class StageOrders {
  /** The mail of so many later stages may wait in the inbox of a shard that is behind. */
  private static final int MAX_STAGES_IN_ADVANCE = 8;

  /** Each has a window of unacknowledged mail of its own. */
  private static final int CONCURRENT_RESENDS = 3;

  private static final Duration STRAGGLER_POLL_INTERVAL = Duration.ofMillis(500);

  private static final EncodedStage NO_CODE = new EncodedStage(false, false, false, new byte[0]);

  private final WorkerRegistry registry;
  private final View view;
  private final Map<Integer, Integer> reached;
  private final Map<Integer, CompletableFuture<Outcome>> resends = new HashMap<>();

  /** By row, the answers to the stage under way. */
  private final Map<Integer, CompletableFuture<Outcome>> watched = new TreeMap<>();

  private Queue<Straggler> stragglers = new ConcurrentLinkedQueue<>();
  private long askedAt;
  private boolean replays;

  /**
   * @param reached by shard, the last stage for which it had its mail as the view began, unless 0
   */
  StageOrders(WorkerRegistry registry, View view, Map<Integer, Integer> reached) {
    this.registry = registry;
    this.view = view;
    this.reached = reached;
  }

  /** The stage that the shards furthest behind have to begin with. */
  int firstStage() {
    return reached.size() < view.shards() ? 0 : Collections.min(reached.values());
  }

  /** Those that need this stage's mail. */
  BitSet shardsBehind(int stage) {
    BitSet behind = shardsPast(stage);
    behind.flip(0, view.shards());
    return behind;
  }

  private BitSet shardsPast(int stage) {
    BitSet ahead = new BitSet();
    reached.forEach((shard, last) -> ahead.set(shard, last > stage));
    return ahead;
  }

  private BitSet runnersOf(BitSet shards) {
    BitSet nodes = new BitSet();
    shards.stream().forEach(shard -> nodes.set(view.runner(shard)));
    return nodes;
  }

  /**
   * Completes with the sum over all shards, once the stage's mail has arrived. Call it only when
   * the stage before has ended.
   *
   * @param input as in {@link RunOrder}
   * @param busy the nodes that may have something to do
   */
  CompletableFuture<Outcome> run(
      int stage, StageHistory history, EncodedStage code, byte[] input, BitSet busy) {
    RunOrder order = new RunOrder(stage, history, shardsPast(stage), code, input);
    replays = !order.ahead().isEmpty();
    watched.clear();
    askedAt = registry.scheduler.nanoTime();
    stragglers = new ConcurrentLinkedQueue<>();
    if (!replays) {
      return send(RpcMethod.ROW_RUN, order, busy);
    }
    BitSet replaying = runnersOf(shardsBehind(stage));
    replaying.and(busy);
    OutcomeCollector both = new OutcomeCollector();
    both.expect(send(RpcMethod.ROW_RUN, order, replaying));
    for (int later = stage; later <= stage + MAX_STAGES_IN_ADVANCE; later++) {
      if (!resends.containsKey(later)) {
        resends.put(later, resendInTurn(later));
      }
    }
    both.expect(resends.remove(stage));
    return both.close();
  }

  /** Whether some shards are past the stage that was last ordered. */
  boolean isReplaying() {
    return replays;
  }

  /**
   * Those that the leaders have reported since the last call. It also asks the rows that are still
   * at work again, without waiting for them.
   */
  List<Straggler> takeStragglers() {
    if (registry.scheduler.since(askedAt).compareTo(STRAGGLER_POLL_INTERVAL) >= 0) {
      askedAt = registry.scheduler.nanoTime();
      watched.values().removeIf(CompletableFuture::isDone);
      Queue<Straggler> ofThisStage = stragglers;
      byte[] question = view.message(0).varint(replays ? 1 : 0).toBytes();
      for (int row : watched.keySet()) {
        var unused =
            registry
                .callLeader(view, row, RpcMethod.ROW_PROGRESS, question)
                .thenAccept(answer -> ofThisStage.addAll(answer.stragglers));
      }
    }
    return Stream.generate(stragglers::poll).takeWhile(Objects::nonNull).toList();
  }

  private CompletableFuture<Outcome> resendInTurn(int stage) {
    RunOrder order = new RunOrder(stage, StageHistory.EMPTY, shardsPast(stage), NO_CODE);
    return resends
        .getOrDefault(stage - CONCURRENT_RESENDS, completedFuture(new Outcome()))
        .thenCompose(
            before ->
                before.failed()
                    ? completedFuture(before)
                    : send(RpcMethod.ROW_RESEND, order, runnersOf(order.ahead())));
  }

  private CompletableFuture<Outcome> send(RpcMethod method, RunOrder order, BitSet nodes) {
    Duration silence = registry.drops.maxSilence();
    ByteWriter run = order.writeTo(view.message(0));
    byte[] message =
        view.message(0)
            .bytes(nodes.toByteArray())
            .varint(silence.toMillis())
            .varint(order.number())
            .bytes(run)
            .toBytes();
    SilenceWatch watch = new SilenceWatch(registry.scheduler, registry.transport, silence);
    OutcomeCollector all = new OutcomeCollector();
    for (int row : nodes.stream().map(view::rowOf).distinct().toArray()) {
      CompletableFuture<Outcome> answer = registry.callLeader(view, row, method, message);
      if (method == RpcMethod.ROW_RUN) {
        watched.put(row, answer);
      }
      all.expect(watch.watch(view, Failure.DISTRIBUTOR, view.leader(row), answer));
    }
    return all.close();
  }
}
