package coref.coordination.zookeeper;

import coref.config.ClusterSecret;
import coref.config.NodeConfig;
import coref.config.NodeIdentity;
import coref.rpc.tls.NodeTls;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.zookeeper.SessionPasswordSockets;
import org.apache.zookeeper.server.NettyServerCnxnFactory;
import org.apache.zookeeper.server.auth.X509AuthenticationProvider;

/**
 * ZooKeeper's logins and TLS, for a whole JVM. They are system properties, since BookKeeper makes
 * clients of its own.
 */
public final class ZooKeeperSecurity {
  private ZooKeeperSecurity() {}

  public static synchronized void installForClients(NodeConfig node) throws IOException {
    SaslConfiguration.install(node.secret(), NodeIdentity.clusterOf(node));
    Optional<NodeTls> tls = NodeTls.of(node);
    set("client.secure", Boolean.toString(tls.isPresent()));
    set(
        "clientCnxnSocket",
        SessionPasswordSockets.install(sessionPassword(node.secret(), 0), tls.isPresent()));
    if (tls.isPresent()) {
      setFiles("ssl.", tls.get());
      set("ssl.sslProvider", NodeTls.hasNativeEngine() ? "OPENSSL" : "JDK");
    }
  }

  /** The 16 bytes that resume this session. Those of session 0 open a new one. */
  public static byte[] sessionPassword(ClusterSecret secret, long session) {
    return HexFormat.of().parseHex(secret.derive("session/" + session), 0, 32);
  }

  /** For its port for clients, its links to other voters, and its own clients. */
  public static void installForVoter(NodeConfig node) throws IOException {
    installForClients(node);
    set("serverCnxnFactory", NettyServerCnxnFactory.class.getName());
    Optional<NodeTls> tls = NodeTls.of(node);
    if (tls.isPresent()) {
      setFiles("ssl.quorum.", tls.get());
      Map.of(
              // It keeps the key in memory. Without it, the file is read for each connection.
              "authProvider.x509", X509AuthenticationProvider.class.getName(),
              "ssl.authProvider", "x509",
              // When the leader is lost, every session of the cluster knocks again and again.
              "netty.server.earlyDropSecureConnectionHandshakes", "true",
              // A leader admits followers one at a time, and must not wait long for a silent one.
              "ssl.quorum.handshakeDetectionTimeoutMillis", "1000",
              // Closing a TLS socket waits for a write to a silent peer.
              "leader.closeSocketAsync", "true",
              "learner.closeSocketAsync", "true")
          .forEach(ZooKeeperSecurity::set);
    }
  }

  private static void setFiles(String prefix, NodeTls tls) {
    for (String store : List.of("keyStore", "trustStore")) {
      set(prefix + store + ".location", tls.pemFile());
      set(prefix + store + ".type", "PEM");
    }
    set(prefix + "enabledProtocols", "TLSv1.3");
    set(prefix + "hostnameVerification", "false");
    // An operator's certificate need not be fit for a client.
    set(prefix + "clientAuth", tls.isDerived() ? "need" : "none");
  }

  private static void set(String name, String value) {
    System.setProperty("zookeeper." + name, value);
  }
}
