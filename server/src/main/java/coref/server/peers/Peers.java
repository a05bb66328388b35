package coref.server.peers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import coref.cluster.node.Secret;
import coref.server.EventLoop;
import io.vertx.core.net.NetClient;
import io.vertx.core.net.NetClientOptions;
import io.vertx.core.net.NetServerOptions;
import io.vertx.core.net.NetSocket;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Calls other nodes, and answers them. A call may take as long as it needs, but fails soon after
 * its peer falls silent. The next call connects anew.
 *
 * <p>Two nodes that call each other settle on one connection, so that calls and replies share
 * packets: the one that the node with the lower name has made.
 */
public final class Peers {
  private static final Duration TICK = Duration.ofMillis(500);
  private static final int CONNECT_MILLIS = 2000;
  private static final long HANDSHAKE_MILLIS = 7000;

  /** A peer that vanished without a word is let go of after this long. */
  private static final int IDLE_SECONDS = 600;

  private static final byte[] NOTHING = {};

  /** Where a peer listens. */
  public record Peer(String host, int port) {
    private String name() {
      return host + ":" + port;
    }
  }

  /** Called on the event loop, so it must not block. */
  public interface Service {
    CompletableFuture<byte[]> answer(Call call, byte[] payload);
  }

  private final EventLoop loop;
  private final Secret secret;
  final NetClient client;
  private final List<Connection> connections = new ArrayList<>();
  private final Map<String, Connection> chosen = new HashMap<>();
  private volatile Service service = (call, payload) -> failedFuture(new IOException("no service"));

  /** Null unless it listens. */
  private volatile Peer self;

  public Peers(EventLoop loop, Secret secret) {
    this.loop = loop;
    this.secret = secret;
    client = loop.vertx().createNetClient(new NetClientOptions().setConnectTimeout(CONNECT_MILLIS));
    loop.execute(() -> loop.vertx().setPeriodic(TICK.toMillis(), timer -> tick()));
  }

  /** Serves until the loop is closed. Returns the address, with a free port in place of 0. */
  public Peer listen(Peer address, Service service) throws IOException {
    this.service = service;
    int port =
        loop.listen(
                address.name(),
                vertx ->
                    vertx
                        .createNetServer(new NetServerOptions().setIdleTimeout(IDLE_SECONDS))
                        .connectHandler(this::accept)
                        .listen(address.port, address.host))
            .actualPort();
    self = new Peer(address.host, port);
    return self;
  }

  /** Completes on the event loop. */
  public CompletableFuture<byte[]> call(Peer peer, Call call, byte[] payload) {
    CompletableFuture<byte[]> reply = new CompletableFuture<>();
    loop.soonest(
        () -> {
          Connection connection = chosen.get(peer.name());
          if (connection != null && !connection.isBroken()) {
            connection.call(call, payload, reply);
          } else {
            connection = newConnection(peer);
            connection.call(call, payload, reply);
            connect(peer, connection);
          }
        });
    return reply;
  }

  private Connection newConnection(Peer peer) {
    Connection connection = new Connection(peer.name());
    connections.add(connection);
    chosen.put(peer.name(), connection);
    if (self != null) {
      connection.call(Call.INTRODUCE, self.name().getBytes(UTF_8), new CompletableFuture<>());
    }
    return connection;
  }

  private void connect(Peer peer, Connection connection) {
    client
        .connect(peer.port, peer.host)
        .onComplete(
            socket -> {
              Wire wire = wire(socket, connection);
              wire.greet(() -> open(connection, wire));
            },
            failure -> connection.fail("cannot be reached"));
  }

  private void accept(NetSocket socket) {
    Connection connection = new Connection(socket.remoteAddress().host());
    Wire wire = wire(socket, connection);
    wire.awaitGreeting(
        () -> {
          connections.add(connection);
          open(connection, wire);
        });
  }

  private Wire wire(NetSocket socket, Connection connection) {
    socket.closeHandler(closed -> connection.fail("hung up"));
    loop.vertx()
        .setTimer(
            HANDSHAKE_MILLIS,
            late -> {
              if (!connection.wasOpened()) {
                socket.close();
              }
            });
    return new Wire(loop, socket, secret);
  }

  private void open(Connection connection, Wire wire) {
    connection.open(
        wire,
        (call, payload) ->
            switch (call) {
              case PING -> completedFuture(NOTHING);
              case INTRODUCE -> adoptIfLower(new String(payload, UTF_8), connection);
              default -> service.answer(call, payload);
            });
  }

  private CompletableFuture<byte[]> adoptIfLower(String peer, Connection connection) {
    if (self != null && peer.compareTo(self.name()) < 0) {
      chosen.put(peer, connection);
    }
    return completedFuture(NOTHING);
  }

  private void tick() {
    connections.removeIf(Connection::isBroken);
    chosen.values().removeIf(Connection::isBroken);
    List.copyOf(connections).forEach(Connection::tick);
  }
}
