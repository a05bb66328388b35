package coref.workers.executor;

import coref.dataflow.codec.ByteWriter;
import coref.rpc.RpcMethod;
import coref.workers.protocol.Failure;
import coref.workers.protocol.Mail;
import coref.workers.protocol.Outcome;
import coref.workers.protocol.Parcel;
import coref.workers.protocol.ParcelPacker;
import coref.workers.protocol.RunOrder;
import coref.workers.protocol.View;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/**
 * A node's outgoing mail of one stage, batched by the node that it is for. A full batch leaves at
 * once, while the next shard computes. What is left at the end goes through the relays. In a large
 * cluster all of it does, so that no node connects to more than its row and its column. If all of
 * it together is light, it goes to the {@linkplain RowMail row's leader} instead.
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
  private final Batches batches;
  private final Queue<Iterator<Parcel>> waiting = new ArrayDeque<>();
  private final Outcome used = new Outcome();
  private final CompletableFuture<Outcome> delivered = new CompletableFuture<>();
  private final List<Parcel> whileLight = new ArrayList<>();
  private long parcelBytes;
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
    batches = new Batches(peers, this::nextNode);
  }

  void send(Iterator<Parcel> parcels) {
    change(() -> waiting.add(parcels));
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
    int windowBytes = view.settings.windowBytes(view.nodes.size());
    while (!delivered.isDone() && !waiting.isEmpty() && unacknowledgedBytes < windowBytes) {
      if (waiting.element().hasNext()) {
        add(waiting.element().next());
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

  private int nextNode(int shard) {
    int node = view.runner(shard);
    if (!order.isFor(shard) || node == peers.self()) {
      return Batches.NOWHERE;
    }
    return view.relaysAll() ? view.relay(peers.self(), node) : node;
  }

  private boolean isLocal(int shard) {
    return order.isFor(shard) && view.runner(shard) == peers.self();
  }

  private void add(Parcel parcel) {
    if (IntStream.of(parcel.recipients()).anyMatch(this::isLocal)) {
      parcel.forEachPacket(
          (shard, bytes, from, length) -> {
            if (isLocal(shard)) {
              local.visit(shard, bytes, from, length);
            }
          });
    }
    parcelBytes += parcel.bytes().length;
    whileLight.add(parcel);
    if (!isLight()) {
      RpcMethod method = view.relaysAll() ? RpcMethod.RELAY : RpcMethod.MAIL;
      whileLight.forEach(it -> batches.add(it, (full, node) -> call(node, method, full)));
      whileLight.clear();
    }
  }

  private boolean isLight() {
    return view.rows() > 1 && parcelBytes <= view.settings.lightMailBytes();
  }

  private void addToAnswer() {
    ByteWriter packets = new ByteWriter();
    Mail.Visitor unlessLocal =
        (shard, bytes, from, length) -> {
          if (nextNode(shard) != Batches.NOWHERE) {
            packets.raw(bytes, from, length);
          }
        };
    whileLight.forEach(parcel -> parcel.forEachPacket(unlessLocal));
    if (packets.size() > 0) {
      Parcel all = new ParcelPacker(view, peers.self()).repack(packets.toBytes());
      used.lightMail.add(Mail.message(view, order.number(), List.of(all)));
    }
  }

  private void flush() {
    if (isLight()) {
      addToAnswer();
      return;
    }
    Map<Integer, List<Parcel>> byRelay = new TreeMap<>();
    // Each node begins with another, so that they do not all call the same one at once.
    for (int step = 1; step <= view.nodes.size(); step++) {
      int node = (peers.self() + step) % view.nodes.size();
      long bytes = batches.bytesFor(node);
      if (bytes == 0) {
        continue;
      }
      if (view.relaysAll()) {
        call(node, RpcMethod.RELAY, batches.take(node));
      } else if (view.rows() == 1 || bytes >= view.settings.directBytes()) {
        call(node, RpcMethod.MAIL, batches.take(node));
      } else {
        byRelay
            .computeIfAbsent(view.relay(peers.self(), node), any -> new ArrayList<>())
            .addAll(batches.take(node));
      }
    }
    byRelay.forEach((relay, batch) -> call(relay, RpcMethod.RELAY, batch));
  }

  private void call(int node, RpcMethod method, List<Parcel> parcels) {
    byte[] message = Mail.message(view, order.number(), parcels);
    int bytes = message.length;
    if (method == RpcMethod.RELAY) {
      used.relays.set(node);
    }
    unacknowledgedBytes += bytes;
    var unused =
        peers
            .call(node, method, message)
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
