package coref.cluster.spark;

import coref.cluster.config.NodeConfig;
import coref.cluster.config.NodeIdentity;
import coref.cluster.config.NodePort;
import coref.cluster.process.JvmOptions;
import coref.cluster.tls.NodeTls;
import coref.model.mentions.BadInputException;
import coref.spark.SparkWorkers;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.TreeMap;

/**
 * Spark's configuration on a node: {@code spark.properties}, then what follows from the node's
 * addresses and secret, then the node's own settings that begin with {@code spark.}.
 */
final class SparkSettings {
  /** Set it, and the nodes start no master and no worker. */
  static final String MASTER = "spark.master";

  /**
   * Where executors look for their node's folder, unless their worker's environment says. Version
   * 0.1 has another name for it, so its executors do not start, even on an operator's Spark.
   */
  static final String NODE_FOLDER = "spark.coref.node.folder";

  private static final String AUTHENTICATE = "spark.authenticate";
  private static final String SECRET = "spark.authenticate.secret";
  private static final String SECRET_FILE = "spark.authenticate.secret.file";

  private SparkSettings() {}

  /** The URL of the operator's master, if the nodes are to use it. */
  static Optional<String> externalMaster(NodeConfig node) {
    return node.setting(MASTER);
  }

  /** Refuses settings that cannot work, before anything runs. */
  static void check(NodeConfig node) {
    if (externalMaster(node).isEmpty()) {
      return;
    }
    String master = externalMaster(node).get();
    if (!master.matches("spark://[^:,/]+:\\d+(,[^:,/]+:\\d+)*")) {
      throw new BadInputException(
          "%s is \"%s\"; expected spark://HOST:PORT, with further HOST:PORT after commas. The service needs a standalone master, with a worker beside each node."
              .formatted(MASTER, master));
    }
    if (!node.setting(AUTHENTICATE).equals(Optional.of("false"))
        && node.setting(SECRET_FILE).map(Path::of).filter(Files::isReadable).isEmpty()) {
      throw new BadInputException(
          "%s is set, so give --set %s=FILE with that Spark's secret. If it has none, give --set %s=false: anyone who reaches its ports can then run code on the nodes."
              .formatted(MASTER, SECRET_FILE, AUTHENTICATE));
    }
  }

  /** For a master or a worker. */
  static Map<String, String> forDaemon(NodeConfig node) throws IOException {
    Map<String, String> settings = defaults(node);
    settings.putAll(SparkUiAuthFilter.settings(node));
    return withOverrides(settings, node);
  }

  /** For the driver, which hands them on to its executors. */
  static Map<String, String> forDriver(NodeConfig node) throws IOException {
    Map<String, String> settings = defaults(node);
    // Tells this cluster's applications from others on the same master.
    settings.put("spark.app.name", "coref-" + node.secret().derive("spark/name").substring(0, 8));
    settings.put("spark.driver.host", node.address().host());
    settings.put("spark.driver.port", port(node, NodePort.SPARK_DRIVER));
    settings.put("spark.driver.blockManager.port", port(node, NodePort.DRIVER_BLOCKS));
    settings.put("spark.ui.port", port(node, NodePort.DRIVER_PAGES));
    if (SparkUiAuthFilter.isOpenToOperators(node)) {
      settings.putAll(SparkUiAuthFilter.settings(node));
    }
    settings.put("spark.plugins", NodePlugin.class.getName());
    settings.put(NODE_FOLDER, node.dir());
    settings.put(
        SparkWorkers.WRITE_CACHE_PER_CORE, ExecutorJvm.heapMb(node) / 8 / node.cores() + "m");
    if (externalMaster(node).isPresent()) {
      settings.put("spark.executor.memory", ExecutorJvm.heapMb(node) + "m");
      settings.put(
          "spark.executor.extraClassPath", JvmOptions.classPathWithout(ExecutorJvm::isSparks));
      settings.put("spark.executor.extraJavaOptions", ExecutorJvm.OPTIONS_ON_EXTERNAL_WORKER);
    } else {
      settings.put("spark.executor.memory", ExecutorJvm.MIN_HEAP_MB + "m");
      settings.put("spark.executor.extraJavaOptions", ExecutorJvm.OPTIONS_ON_OWN_WORKER);
    }
    return withOverrides(settings, node);
  }

  private static Map<String, String> defaults(NodeConfig node) throws IOException {
    Properties file = new Properties();
    try (InputStream in = SparkSettings.class.getResourceAsStream("spark.properties")) {
      file.load(in);
    }
    Map<String, String> settings = new TreeMap<>();
    file.stringPropertyNames().forEach(name -> settings.put(name, file.getProperty(name)));
    // An operator's Spark has its own secret and its own choice of encryption.
    if (externalMaster(node).isEmpty()) {
      // With the cluster's id, which neither another cluster nor version 0.1 has.
      settings.put(SECRET, node.secret().derive("spark/login/" + NodeIdentity.clusterOf(node)));
      settings.putAll(encryption(node));
    }
    return settings;
  }

  /** Without TLS, Spark's older encryption under the secret stays: its messages carry code. */
  static Map<String, String> encryption(NodeConfig node) throws IOException {
    return NodeTls.of(node)
        .map(
            tls ->
                Map.of(
                    "spark.ssl.rpc.enabled",
                    "true",
                    "spark.ssl.rpc.openSslEnabled",
                    "true",
                    "spark.ssl.rpc.privateKey",
                    tls.pemFile(),
                    "spark.ssl.rpc.certChain",
                    tls.pemFile()))
        .orElse(
            Map.of(
                "spark.network.crypto.enabled", "true",
                "spark.network.crypto.saslFallback", "false",
                "spark.network.crypto.authEngineVersion", "2",
                "spark.network.crypto.cipher", "AES/GCM/NoPadding"));
  }

  private static Map<String, String> withOverrides(Map<String, String> settings, NodeConfig node)
      throws IOException {
    node.settings().keySet().stream()
        .filter(name -> name.startsWith("spark."))
        .forEach(name -> settings.put(name, node.settings().get(name)));
    // Spark itself reads this file only on Kubernetes.
    String secretFile = settings.remove(SECRET_FILE);
    if (secretFile != null) {
      settings.put(SECRET, Files.readString(Path.of(secretFile)).strip());
    }
    return settings;
  }

  static String port(NodeConfig node, NodePort port) {
    return String.valueOf(node.address().port(port));
  }
}
