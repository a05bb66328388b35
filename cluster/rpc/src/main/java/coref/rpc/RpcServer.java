package coref.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import coref.config.ClusterSecret;
import coref.config.NodeConfig;
import coref.rpc.RpcConnection.Frame;
import coref.rpc.tls.NodeTls;
import io.vertx.core.net.KeyCertOptions;
import io.vertx.core.net.NetServerOptions;
import io.vertx.core.net.NetSocket;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Answers the calls of other nodes. */
public final class RpcServer {
  private static final long HANDSHAKE_MILLIS = 5000;

  /** A peer that vanished without a word is let go of after this long. */
  private static final int IDLE_SECONDS = 600;

  /** Called on the event loop. While it blocks, this node is silent to all its peers. */
  public interface RpcHandler {
    CompletableFuture<byte[]> answer(RpcMethod call, byte[] payload);
  }

  private final EventLoop loop;
  private final ClusterSecret secret;
  private final RpcHandler service;
  private final long handshakeMillis;
  private final NetServerOptions options = new NetServerOptions().setIdleTimeout(IDLE_SECONDS);

  public RpcServer(EventLoop loop, NodeConfig node, RpcHandler service) throws IOException {
    this.loop = loop;
    this.secret = node.secret();
    this.service = service;
    this.handshakeMillis = HANDSHAKE_MILLIS * node.timeoutFactor();
    Optional<NodeTls> tls = NodeTls.of(node);
    if (tls.isPresent()) {
      options.setSsl(true).setSslEngineOptions(RpcConnection.tlsEngine());
      options.setEnabledSecureTransportProtocols(Set.of("TLSv1.3"));
      options.setKeyCertOptions(KeyCertOptions.wrap(tls.get().keyManagers()));
      options.setSslHandshakeTimeout(handshakeMillis).setSslHandshakeTimeoutUnit(MILLISECONDS);
    }
  }

  /** Serves until the loop is closed, and returns the port. */
  public int listen(InetSocketAddress address) throws IOException {
    return loop.listen(
            address.toString(),
            vertx ->
                vertx
                    .createNetServer(options)
                    .exceptionHandler(failedHandshake -> {}) // The caller logs it.
                    .connectHandler(socket -> accept(socket, address.getHostString()))
                    .listen(address.getPort(), address.getHostString()))
        .actualPort();
  }

  private void accept(NetSocket socket, String host) {
    long timer = loop.vertx().setTimer(handshakeMillis, late -> socket.close());
    RpcConnection rpcConnection = new RpcConnection(loop, socket, secret);
    rpcConnection.handshakeAsServer(
        host + ":" + socket.localAddress().port(),
        () -> {
          loop.vertx().cancelTimer(timer);
          rpcConnection.keepCallerWaiting();
          rpcConnection.receive(call -> answer(call, rpcConnection));
        });
  }

  private void answer(Frame call, RpcConnection rpcConnection) {
    try {
      RpcMethod kind = RpcMethod.of(call.code());
      if (kind == RpcMethod.PING) {
        rpcConnection.send(reply(call, new byte[0], null));
        return;
      }
      var unused =
          service
              .answer(kind, call.payload())
              .whenComplete(
                  (payload, failure) -> rpcConnection.send(reply(call, payload, failure)));
    } catch (RuntimeException e) {
      rpcConnection.send(reply(call, null, e));
    }
  }

  private static Frame reply(Frame call, byte[] payload, Throwable failure) {
    if (failure == null) {
      return new Frame(call.id(), RpcConnection.DONE, payload);
    }
    if (BusyException.is(failure)) {
      return new Frame(call.id(), RpcConnection.BUSY, new byte[0]);
    }
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return new Frame(call.id(), RpcConnection.FAILED, cause.toString().getBytes(UTF_8));
  }
}
