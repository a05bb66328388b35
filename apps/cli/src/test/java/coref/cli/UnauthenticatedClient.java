package coref.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.config.NodePort;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.function.Supplier;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.apache.zookeeper.ClientCnxnSocketNetty;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ZKClientConfig;
import org.junit.jupiter.api.function.Executable;

/**
 * Someone who knows every protocol and not the secret. Each method makes a request that an open
 * port would serve, and fails unless it is refused.
 */
record UnauthenticatedClient(InetSocketAddress address, boolean tls) {
  private static final int TIMEOUT_MILLIS = 60_000;
  private static final int TLS_ALERT_BYTES = 7;
  private static final String GUESS = "0".repeat(64);

  private interface Attack {
    void writeTo(DataOutputStream out) throws IOException;
  }

  UnauthenticatedClient(InetSocketAddress address) {
    this(address, false);
  }

  /** Where the port speaks TLS, it tries that too: most handshakes need no secret. */
  void attack(NodePort port) throws Throwable {
    switch (port) {
      case HTTP, BOOKIE -> speakItsProtocol(port);
      default -> {
        assertThat(untilHungUp(out -> out.writeBytes("GET / HTTP/1.1\r\n\r\n")))
            .as("%s without TLS", port)
            .hasSizeLessThanOrEqualTo(TLS_ALERT_BYTES);
        new UnauthenticatedClient(address, true).speakItsProtocol(port);
      }
    }
  }

  /** A new kind of port does not compile until it has an attack. */
  void speakItsProtocol(NodePort port) throws Throwable {
    Executable attack =
        switch (port) {
          case HTTP -> this::readASnapshot;
          case SHARD_SERVER, REPLICAS, WORKER, SUPERVISOR, VOTER_STATUS, VOTER_PEERS ->
              this::poseAsANode;
          case VOTER_CLIENT -> this::listZnodes;
          case VOTER_QUORUM -> this::poseAsAFollower;
          case VOTER_ELECTION -> this::joinAnElection;
          case BOOKIE -> this::readAnEntry;
        };
    attack.execute();
  }

  private void readASnapshot() throws IOException {
    String request =
        "GET /v1/snapshots/latest HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nConnection: close\r\n\r\n";
    assertThat(text(untilHungUp(out -> out.writeBytes(request.formatted(GUESS)))))
        .startsWith("HTTP/1.1 401");
  }

  private void poseAsANode() throws IOException {
    String challenge = "0".repeat(32);
    byte[] reply = untilHungUp(out -> out.writeBytes("coref/5 " + challenge + GUESS));
    assertThat(reply)
        .as("its challenge, and no proof")
        .hasSizeLessThanOrEqualTo(challenge.length());
  }

  private void listZnodes() throws IOException, InterruptedException {
    ZKClientConfig config = new ZKClientConfig();
    config.setProperty(ZKClientConfig.ENABLE_CLIENT_SASL_KEY, "false");
    config.setProperty(ZKClientConfig.SECURE_CLIENT, String.valueOf(tls));
    config.setProperty(
        ZKClientConfig.ZOOKEEPER_CLIENT_CNXN_SOCKET, ClientCnxnSocketNetty.class.getName());
    config.setProperty("zookeeper.ssl.context.supplier.class", TrustingContext.class.getName());
    config.setProperty("zookeeper.ssl.hostnameVerification", "false");
    String server = address.getHostString() + ":" + address.getPort();
    try (ZooKeeper client = new ZooKeeper(server, TIMEOUT_MILLIS, event -> {}, config)) {
      assertThatThrownBy(() -> client.getChildren("/", false)).isInstanceOf(KeeperException.class);
    }
  }

  private void poseAsAFollower() throws IOException {
    int followerInfo = 11;
    int leaderInfo = 17;
    byte[] reply =
        untilHungUp(
            out -> {
              out.writeInt(followerInfo);
              out.writeLong(0);
              out.writeInt(20);
              out.write(ByteBuffer.allocate(20).putLong(9999).putInt(0x10000).array());
              out.writeInt(-1);
            });
    assertThat(reply.length < Integer.BYTES || ByteBuffer.wrap(reply).getInt() != leaderInfo)
        .isTrue();
  }

  /** An open voter keeps the connection of any peer whose id is higher than its own. */
  private void joinAnElection() throws IOException {
    String self = "127.0.0.1:1";
    untilHungUp(
        out -> {
          out.writeLong(-65536);
          out.writeLong(Long.MAX_VALUE - 1);
          out.writeInt(self.length());
          out.writeBytes(self);
          out.writeInt(40);
          out.write(new byte[40]);
        });
  }

  private void readAnEntry() throws IOException {
    try (Socket socket =
        send(
            out -> {
              out.writeInt(20);
              out.write(new byte[] {2, BookieProtocol.READENTRY, 0, 0});
              out.write(new byte[16]);
            })) {
      DataInputStream in = new DataInputStream(socket.getInputStream());
      in.skipNBytes(8);
      assertThat(in.readInt()).isEqualTo(BookieProtocol.EUA);
    }
    assertThat(untilHungUp(out -> out.writeInt(1 << 20))).as("a long frame").isEmpty();
  }

  /** What the port sent before it closed the connection. Times out if it keeps it open. */
  private byte[] untilHungUp(Attack request) throws IOException {
    ByteArrayOutputStream reply = new ByteArrayOutputStream();
    try (Socket socket = connect()) {
      try {
        send(request, socket);
        socket.getInputStream().transferTo(reply);
      } catch (SocketException | SSLException reset) {
        // It hung up without reading to the end; a voter does so for want of the certificate.
      }
    }
    return reply.toByteArray();
  }

  private Socket send(Attack request) throws IOException {
    Socket socket = connect();
    send(request, socket);
    return socket;
  }

  private Socket connect() throws IOException {
    SocketFactory sockets =
        tls ? new TrustingContext().get().getSocketFactory() : SocketFactory.getDefault();
    Socket socket = sockets.createSocket(address.getAddress(), address.getPort());
    socket.setSoTimeout(TIMEOUT_MILLIS);
    return socket;
  }

  private static void send(Attack request, Socket socket) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    request.writeTo(new DataOutputStream(bytes));
    if (socket instanceof SSLSocket secure) {
      secure.startHandshake();
    }
    bytes.writeTo(socket.getOutputStream());
  }

  /** Accepts any certificate. */
  public static final class TrustingContext implements Supplier<SSLContext> {
    @Override
    public SSLContext get() {
      try {
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
        return context;
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  private static String text(byte[] bytes) {
    return new String(bytes, ISO_8859_1);
  }
}
