package coref.cluster.shifts;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.cluster.node.NodeConfig;
import coref.cluster.node.Port;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import java.util.UUID;
import org.apache.commons.io.file.PathUtils;
import org.apache.hadoop.security.Credentials;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.spark.SecurityManager;

/**
 * Prepares a JVM for Spark, which reads its settings from system properties. They are those of
 * {@code spark.properties}, then the node's own that begin with {@code spark.}, then its addresses.
 */
final class SparkSettings {
  private SparkSettings() {}

  static void applyToDriver(NodeConfig node) throws IOException {
    apply(node, "driver");
    System.setProperty("spark.master", NodeClusterManager.URL);
    System.setProperty("spark.driver.host", node.address().host());
    setPort("spark.driver.port", node, Port.SPARK_DRIVER);
    setPort("spark.driver.blockManager.port", node, Port.DRIVER_BLOCKS);
  }

  static void applyToExecutor(NodeConfig node) throws IOException {
    apply(node, "executor");
    setPort("spark.blockManager.port", node, Port.EXECUTOR_BLOCKS);
  }

  private static void apply(NodeConfig node, String role) throws IOException {
    Properties defaults = new Properties();
    try (InputStream in = SparkSettings.class.getResourceAsStream("spark.properties")) {
      defaults.load(in);
    }
    System.getProperties().putAll(defaults);
    node.settings().keySet().stream()
        .filter(name -> name.startsWith("spark."))
        .forEach(name -> System.setProperty(name, node.settings().get(name)));
    useEmptyFolder(node.path("spark").resolve(role));
    presentSecret(node);
  }

  /** The driver's {@code spark.local.dir} would bind every executor, so each JVM sets its own. */
  private static void useEmptyFolder(Path folder) throws IOException {
    PathUtils.cleanDirectory(Files.createDirectories(folder));
    System.setProperty("java.io.tmpdir", folder.toString());
  }

  /** Spark looks here first. As a setting, the secret would cross the network to each executor. */
  private static void presentSecret(NodeConfig node) throws IOException {
    Credentials credentials = new Credentials();
    credentials.addSecretKey(
        SecurityManager.SECRET_LOOKUP_KEY(), node.secret().derive("spark").getBytes(UTF_8));
    UserGroupInformation user = UserGroupInformation.createRemoteUser("coref");
    user.addCredentials(credentials);
    UserGroupInformation.setLoginUser(user);
    // Spark insists on the setting. Should it ever use it, nobody can guess it and nothing
    // connects.
    System.setProperty("spark.authenticate.secret", UUID.randomUUID().toString());
  }

  private static void setPort(String name, NodeConfig node, Port port) {
    System.setProperty(name, String.valueOf(node.address().port(port)));
  }
}
