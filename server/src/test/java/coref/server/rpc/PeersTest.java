package coref.server.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.cluster.config.Secret;
import coref.server.EventLoop;
import coref.server.rpc.Peers.Peer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PeersTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final String HOST = LOOPBACK.getHostAddress();
  private static final byte[] HELLO = "hello".getBytes(UTF_8);

  @TempDir Path folder;
  private final EventLoop loop = new EventLoop();
  private final CompletableFuture<byte[]> slowLoad = new CompletableFuture<>();
  private final AtomicInteger served = new AtomicInteger();
  private Secret secret;
  private Peers peers;
  private Peer peer;

  @BeforeEach
  void start() throws IOException {
    secret = Secret.readOrCreate(folder.resolve("secret"));
    peers = new Peers(loop, secret);
    peer = listen(loop, 0);
  }

  @AfterEach
  void stop() {
    loop.close();
  }

  private Peer listen(EventLoop on, int port) throws IOException {
    PeerServer.Service service =
        (call, payload) -> {
          served.incrementAndGet();
          return switch (call) {
            case READ -> completedFuture(payload);
            case LOAD -> slowLoad;
            default -> failedFuture(new IOException("the disk is full"));
          };
        };
    return new Peer(
        HOST, new PeerServer(on, secret, service).listen(new InetSocketAddress(LOOPBACK, port)));
  }

  private byte[] call(Peer whom, Call call, byte[] payload) throws Exception {
    return peers.call(whom, call, payload).get(1, MINUTES);
  }

  @Test
  void aSlowCallHoldsUpNoOtherAndOutlastsASilentPeer() throws Exception {
    CompletableFuture<byte[]> load = peers.call(peer, Call.LOAD, HELLO);
    byte[] large = "large".repeat(1 << 20).getBytes(UTF_8);
    assertThat(call(peer, Call.READ, large)).isEqualTo(large);
    assertThatThrownBy(() -> call(peer, Call.BACKLOG, HELLO)).hasMessageContaining("disk is full");

    try (ServerSocket paused = new ServerSocket(0, 1, LOOPBACK)) {
      assertThatThrownBy(() -> call(new Peer(HOST, paused.getLocalPort()), Call.READ, HELLO))
          .hasMessageContaining("is silent");
    }
    slowLoad.complete(HELLO);
    assertThat(load.get(1, MINUTES)).isEqualTo(HELLO);
  }

  @Test
  void callsFailWhenThePeerDiesAndWorkOnceItIsBack() throws Exception {
    CompletableFuture<byte[]> load;
    Peer mortal;
    try (EventLoop first = new EventLoop()) {
      mortal = listen(first, 0);
      load = peers.call(mortal, Call.LOAD, HELLO);
      call(mortal, Call.READ, HELLO);
    }
    assertThatThrownBy(() -> load.get(1, MINUTES)).hasCauseInstanceOf(IOException.class);
    try (EventLoop second = new EventLoop()) {
      assertThat(call(listen(second, mortal.port()), Call.READ, HELLO)).isEqualTo(HELLO);
    }
  }

  @Test
  void aCallerWithoutTheSecretIsNotServed() throws Exception {
    Peers strangers = new Peers(loop, Secret.readOrCreate(folder.resolve("other")));
    assertThatThrownBy(() -> strangers.call(peer, Call.READ, HELLO).get(1, MINUTES))
        .hasMessageContaining("hung up");
    try (Socket socket = new Socket(LOOPBACK, peer.port())) {
      socket.setSoTimeout(60_000);
      socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(UTF_8));
      assertThat(socket.getInputStream().readAllBytes()).isEmpty();
    }
    assertThat(served).hasValue(0);
  }

  @Test
  void aServerWithoutTheSecretIsToldNothing() throws Exception {
    try (ServerSocket impostor = new ServerSocket(0, 1, LOOPBACK)) {
      CompletableFuture<byte[]> reply =
          peers.call(new Peer(HOST, impostor.getLocalPort()), Call.READ, HELLO);
      try (Socket socket = impostor.accept()) {
        socket.getOutputStream().write("0".repeat(32 + 64).getBytes(UTF_8));
        assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
            .doesNotContain("hello");
      }
      assertThatThrownBy(() -> reply.get(1, MINUTES)).hasCauseInstanceOf(IOException.class);
    }
  }
}
