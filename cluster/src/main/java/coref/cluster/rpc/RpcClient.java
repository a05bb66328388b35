package coref.cluster.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.cluster.config.ClusterSecret;
import coref.cluster.rpc.RpcConnection.Frame;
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
  private static final Duration TICK = Duration.ofMillis(250);
  private static final int PING_AT_TICK = 4;
  private static final int CONNECT_MILLIS = 2000;

  /** Where a peer listens. */
  public record PeerAddress(String host, int port) {}

  private final EventLoop loop;
  private final ClusterSecret secret;
  private final NetClient client;
  private final long maxSilentTicks;
  private final Map<PeerAddress, PeerSession> connections = new HashMap<>();

  /**
   * @param maxSilence how long a peer may leave calls and a ping unanswered
   * @param maxIdle when an unused connection is closed; zero to keep it
   */
  public RpcClient(EventLoop loop, ClusterSecret secret, Duration maxSilence, Duration maxIdle) {
    this.loop = loop;
    this.secret = secret;
    maxSilentTicks = maxSilence.dividedBy(TICK);
    NetClientOptions options = new NetClientOptions().setConnectTimeout(CONNECT_MILLIS);
    options.setIdleTimeout((int) maxIdle.toSeconds());
    client = loop.vertx().createNetClient(options);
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
    private boolean ticking;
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
      if (!equals(connections.get(peer))) {
        connected.close(); // Its calls have failed meanwhile.
        return;
      }
      silence = 0;
      socket = connected;
      socket.closeHandler(closed -> fail("hung up"));
      RpcConnection rpcConnection = new RpcConnection(loop, socket, secret);
      rpcConnection.handshakeAsClient(
          () -> {
            silence = 0;
            trusted = rpcConnection;
            rpcConnection.receive(this::received);
            unsent.forEach(rpcConnection::send);
            unsent.clear();
          });
    }

    void call(RpcMethod call, byte[] payload, CompletableFuture<byte[]> reply) {
      Frame frame = new Frame(++lastId, call.code, payload);
      unanswered.put(frame.id(), reply);
      scheduleTick();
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

    private void scheduleTick() {
      if (!ticking) {
        ticking = true;
        loop.vertx().setTimer(TICK.toMillis(), timer -> tick());
      }
    }

    private void tick() {
      ticking = false;
      if (unanswered.isEmpty()) {
        return;
      }
      if (++silence >= maxSilentTicks) {
        fail("is silent");
        return;
      }
      if (silence == PING_AT_TICK) {
        call(RpcMethod.PING, new byte[0], new CompletableFuture<>());
      }
      scheduleTick();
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
