package coref.server.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.server.peers.Peers.Service;
import coref.server.peers.Wire.Frame;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** One end of a connection, on which both ends may call. Used on the event loop only. */
final class Connection {
  private static final int SILENT_TICKS = 10;

  private final String peer;
  private final Map<Integer, CompletableFuture<byte[]>> unanswered = new HashMap<>();
  private final List<Frame> unsent = new ArrayList<>();
  private Wire wire;
  private boolean broken;
  private int lastId;

  /** Counted in ticks, not time: a pause of this process is not held against the peer. */
  private int silence;

  /** The peer is named in failures. */
  Connection(String peer) {
    this.peer = peer;
  }

  /** Takes the wire once the peer has proved itself. Until then, calls wait. */
  void open(Wire trusted, Service service) {
    wire = trusted;
    if (broken) {
      wire.close();
      return;
    }
    wire.receive(frame -> received(frame, service));
    unsent.forEach(wire::send);
    unsent.clear();
  }

  void call(Call call, byte[] payload, CompletableFuture<byte[]> reply) {
    Frame frame = new Frame(++lastId, call.code, payload);
    unanswered.put(frame.id(), reply);
    if (wire == null) {
      unsent.add(frame);
    } else {
      wire.send(frame);
    }
  }

  private void received(Frame frame, Service service) {
    silence = 0;
    if (frame.code() != Wire.DONE && frame.code() != Wire.FAILED) {
      answer(frame, service);
      return;
    }
    CompletableFuture<byte[]> reply = unanswered.remove(frame.id());
    if (reply != null && frame.code() == Wire.DONE) {
      reply.complete(frame.payload());
    } else if (reply != null) {
      reply.completeExceptionally(failure("failed: " + new String(frame.payload(), UTF_8)));
    }
  }

  private void answer(Frame call, Service service) {
    try {
      var unused =
          service
              .answer(Call.of(call.code()), call.payload())
              .whenComplete((payload, failure) -> wire.send(reply(call, payload, failure)));
    } catch (RuntimeException e) {
      wire.send(reply(call, null, e));
    }
  }

  private static Frame reply(Frame call, byte[] payload, Throwable failure) {
    if (failure == null) {
      return new Frame(call.id(), Wire.DONE, payload);
    }
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return new Frame(call.id(), Wire.FAILED, cause.toString().getBytes(UTF_8));
  }

  void tick() {
    if (unanswered.isEmpty()) {
      return;
    }
    if (++silence > SILENT_TICKS) {
      fail("is silent");
    } else if (silence > 1) {
      call(Call.PING, new byte[0], new CompletableFuture<>());
    }
  }

  boolean wasOpened() {
    return wire != null;
  }

  boolean isBroken() {
    return broken;
  }

  void fail(String how) {
    broken = true;
    List<CompletableFuture<byte[]>> replies = List.copyOf(unanswered.values());
    unanswered.clear();
    if (wire != null) {
      wire.close();
    }
    replies.forEach(reply -> reply.completeExceptionally(failure(how)));
  }

  private IOException failure(String how) {
    return new IOException("the server at " + peer + " " + how);
  }
}
