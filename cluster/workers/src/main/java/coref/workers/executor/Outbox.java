package coref.workers.executor;

import coref.dataflow.codec.ByteWriter;
import coref.rpc.RpcMethod;
import coref.workers.protocol.Failure;
import coref.workers.protocol.Mail;
import coref.workers.protocol.Outcome;
import coref.workers.protocol.RunOrder;
import coref.workers.protocol.View;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * A node's outgoing mail of one stage, batched by the node that it is for. A full batch leaves at
 * once, while the next shard computes. What is left at the end goes through the relays. In a large
 * cluster all of it does, so that no node connects to more than its row and its column.
 *
 * <p>Flow control: mail stays with its shard, which can spill it, until the window of
 * unacknowledged bytes has room. No task waits for that.
 *
 * <p>Any thread may call it. Its state belongs to the mail thread.
 */
final class Outbox {
  private final Peers peers;
  private final View view;
  private final RunOrder order;
  private final Mail.Visitor local;
  private final Executor mailThread;
  private final ByteWriter[] batches;
  private final boolean gridOnly;
  private final Queue<Iterator<byte[]>> waiting = new ArrayDeque<>();
  private final Set<Integer> senders = new HashSet<>();
  private final Outcome used = new Outcome();
  private final CompletableFuture<Outcome> delivered = new CompletableFuture<>();
  private long unacknowledgedBytes;
  private boolean closing;
  private boolean flushed;

  /**
   * @param local takes the mail for this node's own shards
   */
  Outbox(Peers peers, RunOrder order, Mail.Visitor local, Executor mailThread) {
    this.peers = peers;
    this.view = peers.view();
    this.order = order;
    this.local = local;
    this.mailThread = mailThread;
    batches = new ByteWriter[view.nodes.size()];
    gridOnly = batches.length > view.settings.directNodes();
  }

  /** Both runs of a task that was lent may offer its mail. Only the first offer is taken. */
  void send(int shard, Iterator<byte[]> chunks) {
    change(
        () -> {
          if (senders.add(shard)) {
            waiting.add(chunks);
          }
        });
  }

  /** Says that no more mail follows. */
  void close() {
    change(() -> closing = true);
  }

  /** Completes once each batch is with its recipient or its relay, or at the first failure. */
  CompletableFuture<Outcome> delivered() {
    return delivered;
  }

  /** Nothing more is sent. */
  void abandon(Failure reason) {
    delivered.complete(Outcome.of(reason));
  }

  private void change(Runnable change) {
    mailThread.execute(
        () -> {
          try {
            change.run();
            sendWhatFits();
          } catch (RuntimeException e) {
            abandon(Failure.thrownOn(peers.self(), e));
          }
        });
  }

  private void sendWhatFits() {
    int windowBytes = view.settings.windowBytes(batches.length);
    while (!delivered.isDone() && !waiting.isEmpty() && unacknowledgedBytes < windowBytes) {
      if (waiting.element().hasNext()) {
        Mail.forEach(waiting.element().next(), this::add);
      } else {
        waiting.remove();
      }
    }
    if (closing && waiting.isEmpty() && !flushed && !delivered.isDone()) {
      flushed = true;
      flush();
    }
    if (flushed && unacknowledgedBytes == 0) {
      delivered.complete(used);
    }
  }

  private void add(int shard, byte[] bytes, int from, int length) {
    if (!order.isFor(shard)) {
      return;
    }
    int node = view.runner(shard);
    if (node == peers.self()) {
      local.visit(shard, bytes, from, length);
      return;
    }
    int hop = gridOnly ? view.relay(peers.self(), node) : node;
    if (batches[hop] == null) {
      batches[hop] = new ByteWriter(length);
    }
    if (batches[hop].raw(bytes, from, length).size() >= view.settings.batchBytes()) {
      call(hop, gridOnly ? RpcMethod.RELAY : RpcMethod.MAIL, batches[hop].toBytes());
      batches[hop].clear();
    }
  }

  private void flush() {
    Map<Integer, ByteWriter> byRelay = new TreeMap<>();
    // Each node begins with another, so that they do not all call the same one at once.
    for (int step = 1; step <= batches.length; step++) {
      int node = (peers.self() + step) % batches.length;
      if (batches[node] == null || batches[node].size() == 0) {
        continue;
      }
      byte[] batch = batches[node].toBytes();
      batches[node] = null;
      if (gridOnly) {
        call(node, RpcMethod.RELAY, batch);
      } else if (view.rows() == 1 || batch.length >= view.settings.directBytes()) {
        call(node, RpcMethod.MAIL, batch);
      } else {
        byRelay
            .computeIfAbsent(view.relay(peers.self(), node), any -> new ByteWriter())
            .raw(batch, 0, batch.length);
      }
    }
    byRelay.forEach((relay, batch) -> call(relay, RpcMethod.RELAY, batch.toBytes()));
  }

  private void call(int node, RpcMethod method, byte[] packets) {
    int bytes = packets.length;
    if (method == RpcMethod.RELAY) {
      used.relays.set(node);
    }
    unacknowledgedBytes += bytes;
    var unused =
        peers
            .call(node, method, Mail.message(view, order.number(), packets))
            .thenAccept(
                answer -> {
                  if (answer.failed()) {
                    abandon(answer.failure);
                  } else {
                    change(() -> unacknowledgedBytes -= bytes);
                  }
                });
  }
}
