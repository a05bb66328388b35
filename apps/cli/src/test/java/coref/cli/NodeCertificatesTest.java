package coref.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.common.BadInputException;
import coref.config.NodeConfig;
import coref.node.LocalCluster;
import coref.node.NodeSupervisor;
import coref.rpc.tls.NodeTls;
import coref.server.gateway.http.ListenAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a node makes of its settings for TLS. {@link MainJobTest} runs a cluster on them. */
class NodeCertificatesTest {
  @TempDir static Path dir;
  private static TestAuthority authority;
  private static Map<String, String> valid;

  @BeforeAll
  static void issue() throws Exception {
    authority = new TestAuthority(dir.resolve("authority"));
    valid = authority.issue("valid", Duration.ofDays(40));
  }

  private static List<NodeConfig> newCluster(Map<String, String> settings) throws IOException {
    LocalCluster cluster = new LocalCluster(Files.createTempDirectory(dir, "cluster"));
    cluster.plan(new LocalCluster.Settings(3, Optional.empty(), 2, 1, 1024, 600, settings));
    return cluster.nodes();
  }

  private static String pem(NodeConfig node) throws IOException {
    return Files.readString(Path.of(NodeTls.of(node).orElseThrow().pemFile()));
  }

  private static void assertRefused(Map<String, String> settings, String message)
      throws IOException {
    NodeConfig node = newCluster(settings).get(0);
    assertThatThrownBy(() -> NodeSupervisor.run(node, any -> List.of()))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining(message);
    assertThat(Path.of(node.dir())).doesNotExist();
  }

  private static Map<String, String> validBut(String name, String value) {
    Map<String, String> settings = new HashMap<>(valid);
    settings.put(name, value);
    return settings;
  }

  @Test
  void theSecretAloneDecidesACertificateThatNeverExpires() throws IOException {
    List<NodeConfig> nodes = newCluster(Map.of());
    assertThat(pem(nodes.get(0)))
        .isEqualTo(pem(nodes.get(1)))
        .isNotEqualTo(pem(newCluster(Map.of()).get(0)));
    assertThat(NodeTls.of(nodes.get(0)).orElseThrow().expires()).isAfter("9999-01-01T00:00:00Z");
  }

  @Test
  void anExpiredCertificateIsRefusedByNameAndDateAndChangesNothing() throws Exception {
    Map<String, String> expired = authority.issue("old", Duration.ofDays(-1));
    assertRefused(expired, "old.pem: the certificate of CN=old expired at 2");
    Path certificate = Path.of(expired.get("node-tls-cert"));
    Path key = Path.of(expired.get("node-tls-key"));
    assertThatThrownBy(() -> new ListenAddress("127.0.0.1", 0, certificate, key))
        .hasMessageContaining("CN=old expired at 2");
  }

  @Test
  void filesThatDoNotBelongTogetherAreRefused() throws Exception {
    Map<String, String> foreign =
        new TestAuthority(dir.resolve("other")).issue("foreign", Duration.ofDays(1));
    assertRefused(validBut("node-tls-ca", foreign.get("node-tls-ca")), "would refuse");
    assertRefused(validBut("node-tls-key", foreign.get("node-tls-key")), "is not the key of");
    assertRefused(validBut("node-tls-key", valid.get("node-tls-cert")), "openssl pkcs8");
    assertRefused(validBut("node-tls-ca", valid.get("node-tls-cert")), "holds 2 certificates");
    assertRefused(validBut("node-tls", "off"), "leave node-tls on");
    assertRefused(Map.of("node-tls-cert", valid.get("node-tls-cert")), "Give all of");
    assertRefused(Map.of("node-tls", "yes"), "expected \"on\" or \"off\"");
  }

  @Test
  void aRenewalReachesTheChildrenOnlyOnceTheSupervisorHasCheckedIt() throws Exception {
    NodeConfig node = newCluster(authority.issue("renewed", Duration.ofDays(20))).get(0);
    assertThat(NodeTls.of(node).orElseThrow().expiryWarning(Instant.now()))
        .hasValueSatisfying(warning -> assertThat(warning).contains("expires at", "Renew"));
    String before = pem(node);

    var unused = authority.issue("renewed", Duration.ofDays(90));
    assertThat(pem(node)).isEqualTo(before);
    NodeTls.renew(node);
    assertThat(NodeTls.of(node).orElseThrow().expiryWarning(Instant.now())).isEmpty();
  }
}
