package coref.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;

import coref.config.NodePort;
import coref.coordination.zookeeper.ZooKeeperSecurity;
import coref.rpc.tls.NodeTls;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.server.quorum.auth.QuorumAuth;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * What a voter gives to a peer that has not logged in. Most of these peers have the certificate,
 * and so get as far as anyone does without TLS.
 */
@Tag("slow")
class VoterPortsTest {
  private static final int LARGE = 16 << 20;

  private static final int PATIENCE_MILLIS = 30_000;

  @TempDir static Path dir;
  private static VoterTestCluster voters;

  @BeforeAll
  static void start() throws Exception {
    voters = new VoterTestCluster(dir, 3);
    voters.awaitServing(1, 2, 3);
  }

  @AfterAll
  static void stop() throws InterruptedException {
    voters.close();
  }

  @Test
  void aClientWithoutTheCertificateGetsNoSession() throws Exception {
    byte[] newSession =
        connectRequest(0, ZooKeeperSecurity.sessionPassword(voters.node(1).secret(), 0));
    assertThat(replyTo(NodePort.VOTER_CLIENT, false, newSession, 1)).isEmpty();
    assertThat(replyTo(NodePort.VOTER_CLIENT, true, newSession, 1)).isNotEmpty();
  }

  @Test
  void aClientWithoutTheSecretGetsNoSession() throws Exception {
    assertThat(replyTo(NodePort.VOTER_CLIENT, true, connectRequest(0, new byte[16]), 1)).isEmpty();
  }

  @Test
  void aClientThatAnnouncesALargeMessageIsHungUpOn() throws Exception {
    byte[] length = ByteBuffer.allocate(4).putInt(LARGE).array();
    assertThat(replyTo(NodePort.VOTER_CLIENT, true, length, 1)).isEmpty();
  }

  @Test
  void aVoterThatAnnouncesALargeLoginIsHungUpOn() throws Exception {
    byte[] self = {'1', '.', '1', '.', '1', '.', '1', ':', '1'};
    ByteBuffer login = ByteBuffer.allocate(45).putLong(-65536).putLong(99);
    login.putInt(self.length).put(self);
    login.putLong(QuorumAuth.QUORUM_AUTH_MAGIC_NUMBER).putInt(0).putInt(LARGE);
    assertThat(replyTo(NodePort.VOTER_ELECTION, true, login.array(), 1)).isEmpty();
    StorageTestCluster.await(
        "the refusal",
        () ->
            Files.readString(voters.node(1).path("logs/voter.log")).contains("announces a token"));
  }

  @Test
  void aSessionIsResumedWithItsOwnPasswordAndNotWithTheOneThatAnybodyCanCompute() throws Exception {
    ZooKeeper owner = voters.session(1);
    StorageTestCluster.await("the session", () -> owner.exists("/", false) != null);
    long session = owner.getSessionId();
    byte[] computed = new byte[16];
    new Random(session ^ 0xB3415C00L).nextBytes(computed);

    assertThat(replyTo(NodePort.VOTER_CLIENT, true, connectRequest(session, computed), 20))
        .isEmpty();
    assertThat(owner.exists("/", false)).isNotNull();
    byte[] own = connectRequest(session, owner.getSessionPasswd());
    assertThat(ByteBuffer.wrap(replyTo(NodePort.VOTER_CLIENT, true, own, 20)).getLong(12))
        .isEqualTo(session);
  }

  private static byte[] connectRequest(long session, byte[] password) {
    ByteBuffer request = ByteBuffer.allocate(49).putInt(45).putInt(0).putLong(0).putInt(10_000);
    return request.putLong(session).putInt(password.length).put(password).array();
  }

  /** The first bytes of the reply, or none if the voter hangs up. */
  private static byte[] replyTo(NodePort port, boolean certificate, byte[] message, int bytes)
      throws Exception {
    NodeTls node = NodeTls.of(voters.node(1)).orElseThrow();
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(
        certificate ? node.keyManagers().getKeyManagers() : null,
        node.trustManagers().getTrustManagers(),
        null);
    try (Socket socket = tls.getSocketFactory().createSocket()) {
      socket.connect(voters.node(1).address().socket(port));
      socket.setSoTimeout(PATIENCE_MILLIS);
      return exchange(socket, message, bytes);
    }
  }

  private static byte[] exchange(Socket socket, byte[] message, int bytes) throws IOException {
    try {
      socket.getOutputStream().write(message);
      return socket.getInputStream().readNBytes(bytes);
    } catch (SocketException | SSLException hungUp) {
      return new byte[0];
    }
  }
}
