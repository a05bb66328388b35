package coref.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.RateLimiter;
import coref.config.ClusterSecret;
import coref.config.NodeConfig;
import coref.rpc.RpcConnection.Frame;
import coref.rpc.tls.NodeTls;
import io.vertx.core.net.NetClient;
import io.vertx.core.net.NetClientOptions;
import io.vertx.core.net.NetSocket;
import io.vertx.core.net.TrustOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLHandshakeException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Calls other nodes. A call may take as long as it needs, but fails soon after its peer falls
 * silent. The next call connects anew.
 *
 * <p>A handshake outlasts the calls that began it, and gets twice as long after each that has timed
 * out. A peer that is short of CPU would finish none, if every caller kept beginning another.
 */
public final class RpcClient {
  private static final Logger LOG = LoggerFactory.getLogger(RpcClient.class);
  private static final Duration TICK = Duration.ofMillis(250);
  private static final int PING_AT_TICK = 4;
  private static final int CONNECT_MILLIS = 2000;
  private static final long FIRST_HANDSHAKE_MILLIS = 4_000;
  private static final long MAX_HANDSHAKE_MILLIS = 32_000;

  /** Where a peer listens. */
  public record PeerAddress(String host, int port) {}

  private final EventLoop loop;
  private final ClusterSecret secret;
  private final NetClient client;
  private final long maxSilentTicks;
  private final long firstHandshakeMillis;
  private final RateLimiter warnings = RateLimiter.create(1 / 60.0);
  private final Map<PeerAddress, PeerSession> connections = new HashMap<>();

  /** How long the next handshake may take, for the peers whose last one has timed out. */
  private final Map<PeerAddress, Long> slowPeers = new HashMap<>();

  /** They share one timer, since one for each would wake the loop again for nearly every call. */
  private final Set<PeerSession> dueForTick = new LinkedHashSet<>();

  /**
   * @param maxSilence how long a peer may leave calls and a ping unanswered
   * @param maxIdle when an unused connection is closed; zero to keep it
   */
  public RpcClient(EventLoop loop, NodeConfig node, Duration maxSilence, Duration maxIdle)
      throws IOException {
    this.loop = loop;
    this.secret = node.secret();
    maxSilentTicks = maxSilence.dividedBy(TICK);
    firstHandshakeMillis =
        Math.max(FIRST_HANDSHAKE_MILLIS * node.timeoutFactor(), maxSilence.toMillis());
    NetClientOptions options =
        new NetClientOptions().setConnectTimeout(CONNECT_MILLIS * node.timeoutFactor());
    options.setIdleTimeout((int) maxIdle.toSeconds());
    Optional<NodeTls> tls = NodeTls.of(node);
    if (tls.isPresent()) {
      options.setSsl(true).setHostnameVerificationAlgorithm("");
      options.setSslEngineOptions(RpcConnection.tlsEngine());
      // It only closes what a session has abandoned.
      options.setSslHandshakeTimeout(Math.max(firstHandshakeMillis, MAX_HANDSHAKE_MILLIS) + 1_000);
      options.setSslHandshakeTimeoutUnit(TimeUnit.MILLISECONDS);
      options.setTrustOptions(TrustOptions.wrap(tls.get().trustManagers()));
    }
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

  private void scheduleTick(PeerSession session) {
    if (dueForTick.isEmpty()) {
      loop.vertx().setTimer(TICK.toMillis(), timer -> tick());
    }
    dueForTick.add(session);
  }

  private void tick() {
    List<PeerSession> due = List.copyOf(dueForTick);
    dueForTick.clear();
    due.forEach(PeerSession::tick);
  }

  /** Used on the event loop only. */
  private final class PeerSession {
    private final PeerAddress peer;
    private final Map<Integer, CompletableFuture<byte[]>> unanswered = new HashMap<>();
    private final List<Frame> unsent = new ArrayList<>();
    private boolean opened;
    private long handshakeTimer;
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
        long millis = Objects.requireNonNullElse(slowPeers.remove(peer), firstHandshakeMillis);
        handshakeTimer = loop.vertx().setTimer(millis, late -> abandonHandshake(millis));
        client.connect(peer.port, peer.host).onComplete(this::greet, this::failToConnect);
      }
    }

    private void abandonHandshake(long millis) {
      slowPeers.put(peer, Math.max(millis, Math.min(2 * millis, MAX_HANDSHAKE_MILLIS)));
      fail("is silent");
    }

    private void failToConnect(Throwable failure) {
      fail(
          failure instanceof SSLHandshakeException
              ? refused(Throwables.getRootCause(failure).toString())
              : "cannot be reached");
    }

    /** Logged here, since a caller takes it for one more node that is down. */
    private String refused(String reason) {
      if (equals(connections.get(peer)) && warnings.tryAcquire()) {
        LOG.warn(
            "The handshake with {}:{} failed: {}. If that goes on, check that both nodes have the"
                + " same secret and node-tls settings, and that no certificate has expired",
            peer.host,
            peer.port,
            reason);
      }
      return "failed the handshake: " + reason;
    }

    private void greet(NetSocket connected) {
      if (!equals(connections.get(peer))) {
        connected.close(); // Its calls have failed meanwhile.
        return;
      }
      silence = 0;
      socket = connected;
      socket.closeHandler(closed -> fail(trusted == null ? refused("it hung up") : "hung up"));
      RpcConnection rpcConnection = new RpcConnection(loop, socket, secret);
      rpcConnection.handshakeAsClient(
          peer.host + ":" + peer.port,
          () -> {
            silence = 0;
            loop.vertx().cancelTimer(handshakeTimer);
            trusted = rpcConnection;
            rpcConnection.onBytes(() -> silence = 0);
            rpcConnection.receive(this::received);
            unsent.forEach(rpcConnection::send);
            unsent.clear();
          });
    }

    void call(RpcMethod call, byte[] payload, CompletableFuture<byte[]> reply) {
      Frame frame = new Frame(++lastId, call.code, payload);
      unanswered.put(frame.id(), reply);
      RpcCounts.CALLS.increment();
      scheduleTick(this);
      if (trusted == null) {
        unsent.add(frame);
      } else {
        trusted.send(frame);
      }
    }

    private void received(Frame frame) {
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

    private void tick() {
      if (unanswered.isEmpty()) {
        return;
      }
      if (++silence >= maxSilentTicks) {
        if (trusted == null) {
          silence = 0;
          failCalls("is silent");
        } else {
          fail("is silent");
        }
        return;
      }
      if (silence == PING_AT_TICK) {
        call(RpcMethod.PING, new byte[0], new CompletableFuture<>());
      }
      scheduleTick(this);
    }

    private void fail(String how) {
      if (connections.remove(peer, this)) {
        loop.vertx().cancelTimer(handshakeTimer);
        if (socket != null) {
          socket.close();
        }
        failCalls(how);
      }
    }

    /** A caller that hears of its failure may call again at once. */
    private void failCalls(String how) {
      List<CompletableFuture<byte[]>> failed = List.copyOf(unanswered.values());
      unanswered.clear();
      unsent.clear();
      failed.forEach(reply -> reply.completeExceptionally(failure(how)));
    }

    private IOException failure(String how) {
      return new IOException("the server at " + peer.host + ":" + peer.port + " " + how);
    }
  }
}
