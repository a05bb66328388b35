package coref.rpc.tls;

import static java.nio.charset.StandardCharsets.US_ASCII;

import coref.common.BadInputException;
import coref.common.DurableFiles;
import coref.config.NodeConfig;
import io.netty.handler.ssl.OpenSsl;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/**
 * What a node shows to its peers in TLS, and whom it trusts. That is derived from the cluster's
 * secret, unless the operator gives certificates.
 *
 * <p>TLS encrypts, and proves that the called end is a node. The caller then proves that it knows
 * the secret, as it does without TLS. Host names are not compared, since all nodes may share one
 * certificate: whoever has a certificate of the trusted authority passes for any node.
 *
 * <p>The supervisor checks the key and the chain at its start, and saves them in one file that its
 * children read. So no half-done renewal reaches a running node.
 */
public final class NodeTls {
  /** Netty would compare host names in every client that does not say otherwise. */
  public static final String HOST_NAME_CHECK_PROPERTY =
      "io.netty.handler.ssl.defaultEndpointVerificationAlgorithm";

  private static final Duration WARNING_PERIOD = Duration.ofDays(30);
  private static final String SWITCH = "node-tls";
  private static final String CERTIFICATE = "node-tls-cert";
  private static final String KEY = "node-tls-key";
  private static final String AUTHORITY = "node-tls-ca";

  static {
    System.setProperty(HOST_NAME_CHECK_PROPERTY, "NONE");
  }

  private final NodeConfig node;

  /** Its chain ends with the trusted certificate, so that one file also says whom to trust. */
  private final Identity identity;

  private NodeTls(NodeConfig node, Identity identity) {
    this.node = node;
    this.identity = identity;
  }

  /** Empty if TLS is switched off. */
  public static Optional<NodeTls> of(NodeConfig node) throws IOException {
    if (!isOn(node)) {
      return Optional.empty();
    }
    if (!Files.exists(file(node))) {
      renew(node);
    }
    return Optional.of(new NodeTls(node, Identity.read(file(node), file(node))));
  }

  public static boolean isOn(NodeConfig node) {
    String value = node.setting(SWITCH).orElse("on");
    if (!value.matches("on|off")) {
      throw new BadInputException(
          "%s is \"%s\"; expected \"on\" or \"off\".".formatted(SWITCH, value));
    }
    return value.equals("on");
  }

  static Path file(NodeConfig node) {
    return node.path("tls.pem");
  }

  /** What the settings ask for now. It refuses what cannot work, and writes nothing. */
  public static Optional<NodeTls> check(NodeConfig node) throws IOException {
    List<Path> files =
        Stream.of(CERTIFICATE, KEY, AUTHORITY)
            .flatMap(name -> node.setting(name).stream())
            .map(Path::of)
            .toList();
    if (!files.isEmpty() && (files.size() < 3 || !isOn(node))) {
      throw new BadInputException(
          "Give all of %s, %s and %s, and leave %s on; or give none of them."
              .formatted(CERTIFICATE, KEY, AUTHORITY, SWITCH));
    }
    if (!isOn(node)) {
      return Optional.empty();
    }
    try {
      Identity identity =
          files.isEmpty()
              ? DerivedIdentity.of(node.secret())
              : operatorsIdentity(files.get(0), files.get(1), files.get(2));
      return Optional.of(new NodeTls(node, identity));
    } catch (GeneralSecurityException e) {
      throw failure(e);
    }
  }

  private static Identity operatorsIdentity(Path certificate, Path key, Path authority)
      throws IOException {
    Identity.requireCurrent(certificate);
    Identity.requireCurrent(authority);
    Identity given = Identity.read(certificate, key);
    if (!given.keyMatchesCertificate()) {
      throw new BadInputException(
          "%s is not the key of the first certificate in %s.".formatted(key, certificate));
    }
    List<X509Certificate> trusted = Identity.readCertificates(authority);
    if (trusted.size() > 1) {
      throw new BadInputException(
          "%s holds %d certificates; give only that of the authority that signs the nodes'."
              .formatted(authority, trusted.size()));
    }
    Stream<X509Certificate> signed = given.chain().stream().takeWhile(it -> !trusted.contains(it));
    Identity identity = new Identity(given.key(), Stream.concat(signed, trusted.stream()).toList());
    try {
      // "UNKNOWN" is the key exchange of TLS 1.3.
      ((X509TrustManager) trustManagers(trusted.get(0)).getTrustManagers()[0])
          .checkServerTrusted(given.chain().toArray(X509Certificate[]::new), "UNKNOWN");
    } catch (GeneralSecurityException e) {
      throw new BadInputException(
          "Nodes that trust %s would refuse %s. It must be a server's certificate, followed by the chain that leads there: %s"
              .formatted(authority, certificate, e.getMessage()));
    }
    return identity;
  }

  /** Checks what the settings ask for now, and saves it. */
  public static void renew(NodeConfig node) throws IOException {
    Optional<NodeTls> tls = check(node);
    if (tls.isPresent()) {
      tls.get().save();
    }
  }

  /** From now on {@link #of} gives this one, in every process of the node. */
  public void save() throws IOException {
    try {
      DurableFiles.replace(file(node), identity.toPem().getBytes(US_ASCII));
    } catch (GeneralSecurityException e) {
      throw failure(e);
    }
  }

  /** Whether the key follows from the secret, so that showing it proves the secret. */
  public boolean isDerived() {
    return DerivedIdentity.isOne(identity);
  }

  /** A PEM file with the key and the chain. It serves as the list of trusted certificates too. */
  public String pemFile() {
    return file(node).toString();
  }

  /** What the operator should be told, once the certificate expires within a month. */
  public Optional<String> expiryWarning(Instant now) {
    Instant expires = identity.expires();
    if (now.plus(WARNING_PERIOD).isBefore(expires)) {
      return Optional.empty();
    }
    return Optional.of(
        "This node's certificate for other nodes %s at %s, and from then on they cannot connect to it. Renew %s, and restart the node."
            .formatted(now.isAfter(expires) ? "expired" : "expires", expires, CERTIFICATE));
  }

  public Instant expires() {
    return identity.expires();
  }

  /**
   * Whether Netty's BoringSSL runs here. Java's own TLS is far slower without the optimizing
   * compiler, which voters and bookies do without.
   */
  public static boolean hasNativeEngine() {
    return OpenSsl.isAvailable();
  }

  public KeyManagerFactory keyManagers() throws IOException {
    try {
      KeyManagerFactory managers = KeyManagerFactory.getInstance("SunX509");
      managers.init(identity.toKeyStore(), new char[0]);
      return managers;
    } catch (GeneralSecurityException e) {
      throw failure(e);
    }
  }

  public TrustManagerFactory trustManagers() throws IOException {
    try {
      return trustManagers(identity.chain().get(identity.chain().size() - 1));
    } catch (GeneralSecurityException e) {
      throw failure(e);
    }
  }

  private static TrustManagerFactory trustManagers(X509Certificate trusted)
      throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    store.setCertificateEntry("trusted", trusted);
    TrustManagerFactory managers = TrustManagerFactory.getInstance("PKIX");
    managers.init(store);
    return managers;
  }

  private static IOException failure(GeneralSecurityException cause) {
    return new IOException("Cannot set up TLS between nodes: " + cause.getMessage(), cause);
  }
}
