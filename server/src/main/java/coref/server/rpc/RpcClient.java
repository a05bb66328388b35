package coref.server.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.cluster.config.ClusterSecret;
import coref.server.BusyException;
import coref.server.EventLoop;
import coref.server.rpc.RpcConnection.Frame;
import io.vertx.core.net.NetClient;
import io.vertx.core.net.NetClientOptions;
import io.vertx.core.net.NetSocket;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Calls other nodes. A call may take as long as it needs, but fails soon after its peer falls
 * silent. The next call connects anew.
 */
public final class RpcClient {
  private static final Duration TICK = Duration.ofMillis(500);
  private static final int SILENT_TICKS = 10;
  private static final int CONNECT_MILLIS = 2000;

  /** Where a peer listens. */
  public record PeerAddress(String host, int port) {}

  private final EventLoop loop;
  private final ClusterSecret secret;
  private final NetClient client;
  private final Map<PeerAddress, PeerSession> connections = new HashMap<>();

  public RpcClient(EventLoop loop, ClusterSecret secret) {
    this.loop = loop;
    this.secret = secret;
    client = loop.vertx().createNetClient(new NetClientOptions().setConnectTimeout(CONNECT_MILLIS));
    loop.execute(
        () ->
            loop.vertx()
                .setPeriodic(
                    TICK.toMillis(),
                    timer -> List.copyOf(connections.values()).forEach(PeerSession::tick)));
  }

  /** Completes on the event loop. */
  public CompletableFuture<byte[]> call(PeerAddress peer, RpcMethod call, byte[] payload) {
    CompletableFuture<byte[]> reply = new CompletableFuture<>();
    loop.runInlineOrSchedule(
        () -> {
          PeerSession connection = connections.computeIfAbsent(peer, PeerSession::new);
          connection.call(call, payload, reply);
          connection.open();
        });
    return reply;
  }

  /** Used on the event loop only. */
  private final class PeerSession {
    private final PeerAddress peer;
    private final Map<Integer, CompletableFuture<byte[]>> unanswered = new HashMap<>();
    private final List<Frame> unsent = new ArrayList<>();
    private boolean opened;
    private NetSocket socket;
    private RpcConnection trusted;
    private int lastId;

    /** Counted in ticks, not time: a pause of this process is not held against the peer. */
    private int silence;

    PeerSession(PeerAddress peer) {
      this.peer = peer;
    }

    void open() {
      if (!opened) {
        opened = true;
        client
            .connect(peer.port, peer.host)
            .onComplete(this::greet, failure -> fail("cannot be reached"));
      }
    }

    private void greet(NetSocket connected) {
      socket = connected;
      socket.closeHandler(closed -> fail("hung up"));
      RpcConnection rpcConnection = new RpcConnection(loop, socket, secret);
      rpcConnection.handshakeAsClient(
          () -> {
            trusted = rpcConnection;
            rpcConnection.receive(this::received);
            unsent.forEach(rpcConnection::send);
            unsent.clear();
          });
    }

    void call(RpcMethod call, byte[] payload, CompletableFuture<byte[]> reply) {
      Frame frame = new Frame(++lastId, call.code, payload);
      unanswered.put(frame.id(), reply);
      if (trusted == null) {
        unsent.add(frame);
      } else {
        trusted.send(frame);
      }
    }

    private void received(Frame frame) {
      silence = 0;
      CompletableFuture<byte[]> reply = unanswered.remove(frame.id());
      if (reply == null) {
        return;
      }
      if (frame.code() == RpcConnection.DONE) {
        reply.complete(frame.payload());
      } else if (frame.code() == RpcConnection.BUSY) {
        reply.completeExceptionally(new BusyException());
      } else {
        reply.completeExceptionally(failure("failed: " + new String(frame.payload(), UTF_8)));
      }
    }

    void tick() {
      if (unanswered.isEmpty()) {
        return;
      }
      if (++silence > SILENT_TICKS) {
        fail("is silent");
      } else if (silence > 1) {
        call(RpcMethod.PING, new byte[0], new CompletableFuture<>());
      }
    }

    private void fail(String how) {
      if (connections.remove(peer, this)) {
        if (socket != null) {
          socket.close();
        }
        unanswered.values().forEach(reply -> reply.completeExceptionally(failure(how)));
        unanswered.clear();
      }
    }

    private IOException failure(String how) {
      return new IOException("the server at " + peer.host + ":" + peer.port + " " + how);
    }
  }
}
