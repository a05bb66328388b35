package coref.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.config.NodeConfig;
import coref.rpc.RpcClient.PeerAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RpcClientTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final String HOST = LOOPBACK.getHostAddress();
  private static final byte[] HELLO = "hello".getBytes(UTF_8);

  private static final int TLS_ALERT_BYTES = 7;

  @TempDir Path folder;
  private final EventLoop loop = new EventLoop();
  private final CompletableFuture<byte[]> slowLoad = new CompletableFuture<>();
  private final AtomicInteger served = new AtomicInteger();
  private NodeConfig node;
  private RpcClient rpcClient;
  private PeerAddress peer;

  @BeforeEach
  void start() throws IOException {
    node = nodeOfNewCluster("ours", "on");
    rpcClient = client(node);
    peer = listen(loop, 0);
  }

  @AfterEach
  void stop() {
    loop.close();
  }

  private NodeConfig nodeOfNewCluster(String name, String tls) throws IOException {
    return TestNodes.ofNewCluster(folder.resolve(name), Map.of("node-tls", tls));
  }

  private RpcClient client(NodeConfig known) throws IOException {
    return new RpcClient(loop, known, Duration.ofSeconds(5), Duration.ZERO);
  }

  private PeerAddress listen(EventLoop on, int port) throws IOException {
    RpcServer.RpcHandler service =
        (call, payload) -> {
          served.incrementAndGet();
          return switch (call) {
            case READ -> completedFuture(payload);
            case LOAD -> slowLoad;
            default -> failedFuture(new IOException("the disk is full"));
          };
        };
    return new PeerAddress(
        HOST, new RpcServer(on, node, service).listen(new InetSocketAddress(HOST, port)));
  }

  private byte[] call(PeerAddress whom, RpcMethod call, byte[] payload) throws Exception {
    return rpcClient.call(whom, call, payload).get(1, MINUTES);
  }

  @Test
  void aSlowCallHoldsUpNoOtherAndOutlastsASilentPeer() throws Exception {
    CompletableFuture<byte[]> load = rpcClient.call(peer, RpcMethod.LOAD, HELLO);
    byte[] large = "large".repeat(1 << 20).getBytes(UTF_8);
    assertThat(call(peer, RpcMethod.READ, large)).isEqualTo(large);
    assertThatThrownBy(() -> call(peer, RpcMethod.BACKLOG, HELLO))
        .hasMessageContaining("disk is full");

    try (ServerSocket paused = new ServerSocket(0, 1, LOOPBACK)) {
      assertThatThrownBy(
              () -> call(new PeerAddress(HOST, paused.getLocalPort()), RpcMethod.READ, HELLO))
          .hasMessageContaining("is silent");
    }
    slowLoad.complete(HELLO);
    assertThat(load.get(1, MINUTES)).isEqualTo(HELLO);
  }

  @Test
  void aHandshakeOutlastsItsCallsAndTheyAreNeverSent() throws Exception {
    rpcClient = new RpcClient(loop, withShards(node, 1024), Duration.ofSeconds(1), Duration.ZERO);
    try (ServerSocket slow = new ServerSocket(0, 10, LOOPBACK)) {
      PeerAddress address = new PeerAddress(HOST, slow.getLocalPort());
      for (int i = 0; i < 3; i++) {
        assertThatThrownBy(() -> call(address, RpcMethod.READ, HELLO))
            .hasMessageContaining("is silent");
      }
      try (Socket first = slow.accept();
          Socket server = new Socket(LOOPBACK, peer.port())) {
        copySlowly(first, server);
        copySlowly(server, first);
        while (rpcClient.call(address, RpcMethod.PING, HELLO).handle((ok, no) -> ok).get()
            == null) {
          requireNoOtherConnection(slow);
        }
        requireNoOtherConnection(slow);
        assertThat(served).hasValue(0);
      }
    }
  }

  private static void requireNoOtherConnection(ServerSocket listener) throws IOException {
    listener.setSoTimeout(1);
    assertThatThrownBy(listener::accept).isInstanceOf(SocketTimeoutException.class);
  }

  private static NodeConfig withShards(NodeConfig node, int shards) {
    return new NodeConfig(
        node.id(),
        node.dir(),
        node.address(),
        node.seeds(),
        node.secretFile(),
        shards,
        node.cores(),
        node.memoryMb(),
        node.lostAfterSeconds(),
        node.settings());
  }

  @Test
  void aPeerIsNotSilentWhileALongFrameCrossesASlowLink() throws Exception {
    call(peer, RpcMethod.READ, HELLO);
    rpcClient = new RpcClient(loop, node, Duration.ofSeconds(3), Duration.ZERO);
    try (ServerSocket link = new ServerSocket(0, 1, LOOPBACK)) {
      byte[] large = new byte[1 << 20];
      CompletableFuture<byte[]> reply =
          rpcClient.call(new PeerAddress(HOST, link.getLocalPort()), RpcMethod.READ, large);
      try (Socket caller = link.accept();
          Socket server = new Socket(LOOPBACK, peer.port())) {
        copySlowly(caller, server);
        copySlowly(server, caller);
        assertThat(reply.get(1, MINUTES)).isEqualTo(large);
      }
    }
  }

  /** A megabyte takes over five seconds. */
  private static void copySlowly(Socket from, Socket to) {
    Callable<Void> copy =
        () -> {
          byte[] piece = new byte[4096];
          for (int length; (length = from.getInputStream().read(piece)) > 0; Thread.sleep(20)) {
            to.getOutputStream().write(piece, 0, length);
          }
          return null;
        };
    new Thread(new FutureTask<>(copy)).start();
  }

  @Test
  void callsFailWhenThePeerDiesAndWorkOnceItIsBack() throws Exception {
    CompletableFuture<byte[]> load;
    PeerAddress mortal;
    try (EventLoop first = new EventLoop()) {
      mortal = listen(first, 0);
      load = rpcClient.call(mortal, RpcMethod.LOAD, HELLO);
      call(mortal, RpcMethod.READ, HELLO);
    }
    assertThatThrownBy(() -> load.get(1, MINUTES)).hasCauseInstanceOf(IOException.class);
    try (EventLoop second = new EventLoop()) {
      assertThat(call(listen(second, mortal.port()), RpcMethod.READ, HELLO)).isEqualTo(HELLO);
    }
  }

  @Test
  void aCallerWithoutTheSecretIsNotServed() throws Exception {
    NodeConfig stranger = nodeOfNewCluster("theirs", "on");
    // It accepts our certificate, and so gets past TLS.
    Files.createDirectories(Path.of(stranger.dir()));
    Files.copy(node.path("tls.pem"), stranger.path("tls.pem"));
    RpcClient strangers = client(stranger);
    assertThatThrownBy(() -> strangers.call(peer, RpcMethod.READ, HELLO).get(1, MINUTES))
        .hasMessageContaining("hung up");
    try (Socket socket = new Socket(LOOPBACK, peer.port())) {
      socket.setSoTimeout(60_000);
      socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(UTF_8));
      assertThat(socket.getInputStream().readAllBytes()).hasSizeLessThanOrEqualTo(TLS_ALERT_BYTES);
    }
    assertThat(served).hasValue(0);
  }

  @Test
  void aServerWithAnotherClustersCertificateIsNotTrusted() throws Exception {
    RpcClient others = client(nodeOfNewCluster("theirs", "on"));
    assertThatThrownBy(() -> others.call(peer, RpcMethod.READ, HELLO).get(1, MINUTES))
        .hasMessageContaining("failed the handshake")
        .hasMessageNotContaining("hung up");
  }

  @Test
  void withoutTlsACallerWithoutTheSecretIsNotServed() throws Exception {
    node = nodeOfNewCluster("plain", "off");
    PeerAddress plain = listen(loop, 0);
    RpcClient strangers = client(nodeOfNewCluster("theirs", "off"));
    assertThatThrownBy(() -> strangers.call(plain, RpcMethod.READ, HELLO).get(1, MINUTES))
        .hasMessageContaining("hung up");
    try (Socket socket = new Socket(LOOPBACK, plain.port())) {
      socket.setSoTimeout(60_000);
      socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(UTF_8));
      assertThat(socket.getInputStream().readAllBytes()).isEmpty();
    }
    assertThat(served).hasValue(0);
  }

  @Test
  void withoutTlsCallsWorkAndAServerWithoutTheSecretIsToldNothing() throws Exception {
    node = nodeOfNewCluster("plain", "off");
    rpcClient = client(node);
    assertThat(call(listen(loop, 0), RpcMethod.READ, HELLO)).isEqualTo(HELLO);
    try (ServerSocket impostor = new ServerSocket(0, 1, LOOPBACK)) {
      CompletableFuture<byte[]> reply =
          rpcClient.call(new PeerAddress(HOST, impostor.getLocalPort()), RpcMethod.READ, HELLO);
      try (Socket socket = impostor.accept()) {
        socket.getOutputStream().write("0".repeat(32 + 64).getBytes(UTF_8));
        assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
            .doesNotContain("hello");
      }
      assertThatThrownBy(() -> reply.get(1, MINUTES)).hasCauseInstanceOf(IOException.class);
    }
  }

  @Test
  void withoutTlsAHandshakeCannotBePassedOnToAnotherServer() throws Exception {
    node = nodeOfNewCluster("plain", "off");
    PeerAddress live = listen(loop, 0);
    try (ServerSocket impostor = new ServerSocket(0, 1, LOOPBACK)) {
      var unused =
          client(node).call(new PeerAddress(HOST, impostor.getLocalPort()), RpcMethod.READ, HELLO);
      try (Socket caller = impostor.accept();
          Socket server = new Socket(LOOPBACK, live.port())) {
        server.getOutputStream().write(caller.getInputStream().readNBytes(40));
        caller.getOutputStream().write(server.getInputStream().readNBytes(32));
        server.getOutputStream().write(caller.getInputStream().readNBytes(64));
        assertThat(server.getInputStream().read()).as("no proof").isNegative();
      }
    }
  }
}
