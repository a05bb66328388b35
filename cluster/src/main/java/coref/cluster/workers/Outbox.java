package coref.cluster.workers;

import coref.cluster.rpc.RpcMethod;
import coref.model.codec.ByteWriter;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/**
 * A node's outgoing mail of one stage, batched by the node that it is for. A full batch leaves at
 * once, while the next shard computes. What is left at the end goes through the relays. In a large
 * cluster all of it does, so that no node connects to more than its row and its column.
 */
final class Outbox {
  /** A batch of this size is worth a call of its own. */
  private static final int DIRECT_BYTES = Integer.getInteger("coref.workers.directBytes", 16 << 10);

  /** Flow control: a sender waits while so much is unacknowledged. */
  private static final int WINDOW_BYTES = 4 << 20;

  /** Beyond so many nodes, the handshakes of all with all would cost more than the second hop. */
  private static final int DIRECT_NODES = Integer.getInteger("coref.workers.directNodes", 128);

  interface Caller {
    CompletableFuture<byte[]> call(int node, RpcMethod method, byte[] payload);
  }

  private final View view;
  private final int self;
  private final int stage;
  private final BitSet recipients;
  private final Mail.Visitor local;
  private final Caller caller;
  private final ByteWriter[] batches;
  private final boolean gridOnly;
  private final Semaphore window = new Semaphore(WINDOW_BYTES);
  private final Outcome used = new Outcome();
  private final OutcomeCollector acknowledged = new OutcomeCollector();
  private final CompletableFuture<Outcome> failure = new CompletableFuture<>();

  /**
   * @param recipients the shards that need this stage's mail, or none for all
   */
  Outbox(View view, int self, int stage, BitSet recipients, Mail.Visitor local, Caller caller) {
    this.view = view;
    this.self = self;
    this.stage = stage;
    this.recipients = recipients;
    this.local = local;
    this.caller = caller;
    batches = new ByteWriter[view.nodes.size()];
    gridOnly = batches.length > DIRECT_NODES;
  }

  synchronized void send(byte[] chunk) {
    Mail.forEach(chunk, 0, this::add);
  }

  private void add(int shard, byte[] bytes, int from, int length) {
    if (!recipients.isEmpty() && !recipients.get(shard)) {
      return;
    }
    int node = view.runner(shard);
    if (node == self) {
      local.visit(shard, bytes, from, length);
      return;
    }
    int hop = gridOnly ? view.relay(self, node) : node;
    if (batches[hop] == null) {
      batches[hop] = new ByteWriter(length);
    }
    if (batches[hop].raw(bytes, from, length).size() >= Mail.CHUNK_BYTES) {
      call(hop, gridOnly ? RpcMethod.RELAY : RpcMethod.MAIL, batches[hop].toBytes());
      batches[hop].clear();
    }
  }

  /** Sends the rest. Completes once each batch is with its recipient or its relay. */
  synchronized CompletableFuture<Outcome> close() {
    Map<Integer, ByteWriter> byRelay = new HashMap<>();
    // Each node begins with another, so that they do not all call the same one at once.
    for (int step = 1; step <= batches.length; step++) {
      int node = (self + step) % batches.length;
      if (batches[node] == null || batches[node].size() == 0) {
        continue;
      }
      byte[] batch = batches[node].toBytes();
      batches[node] = null;
      if (gridOnly) {
        call(node, RpcMethod.RELAY, batch);
      } else if (view.rows() == 1 || batch.length >= DIRECT_BYTES) {
        call(node, RpcMethod.MAIL, batch);
      } else {
        byRelay
            .computeIfAbsent(view.relay(self, node), any -> new ByteWriter())
            .raw(batch, 0, batch.length);
      }
    }
    byRelay.forEach((relay, batch) -> call(relay, RpcMethod.RELAY, batch.toBytes()));
    acknowledged.expect(CompletableFuture.completedFuture(used));
    return acknowledged.close();
  }

  /** Completes as soon as a peer has failed to take a batch. */
  CompletableFuture<Outcome> failure() {
    return failure;
  }

  /** Nothing more is sent, and a sender that waits for a silent peer goes on. */
  void abandon(Outcome reason) {
    if (failure.complete(reason)) {
      window.release(WINDOW_BYTES);
    }
  }

  private void call(int node, RpcMethod method, byte[] packets) {
    int bytes = Math.min(WINDOW_BYTES, packets.length);
    if (failure.isDone()) {
      return;
    }
    used.relays.set(node, method == RpcMethod.RELAY || used.relays.get(node));
    window.acquireUninterruptibly(bytes);
    acknowledged.expect(
        Outcome.ofCall(node, caller.call(node, method, Mail.message(view, stage, packets)))
            .whenComplete(
                (answer, never) -> {
                  if (answer.failed()) {
                    abandon(answer);
                  }
                  window.release(bytes);
                }));
  }
}
