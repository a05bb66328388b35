package coref.cluster.spark;

import com.google.common.util.concurrent.Uninterruptibles;
import coref.cluster.config.NodeConfig;
import coref.cluster.config.NodePort;
import coref.cluster.process.ChildMain;
import coref.cluster.process.Watchdog;
import coref.cluster.zookeeper.VoterEnsemble;
import coref.cluster.zookeeper.ZooKeeperSecurity;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Starts Spark's master as {@code sbin/start-master.sh} does, with the node's settings. */
final class SparkMasterMain {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);

  /** Three times {@code spark.deploy.recoveryTimeout}. */
  static final int MAX_CHECKS_IN_RECOVERY = 8;

  private SparkMasterMain() {}

  /**
   * A deposed master that wakes up may delete a znode before it exits. If its successor then fails
   * to delete the same one, it stays in recovery for good and starts no executor (Spark 4.3.0).
   */
  static void awaitStuckRecovery(BooleanSupplier recovering, Duration pause) {
    for (int checks = 0; checks < MAX_CHECKS_IN_RECOVERY; ) {
      Uninterruptibles.sleepUninterruptibly(pause);
      checks = recovering.getAsBoolean() ? checks + 1 : 0;
    }
  }

  public static void main(String[] args) throws IOException {
    NodeConfig node = NodeConfig.load(Path.of(args[0]));
    ZooKeeperSecurity.installForClients(node);
    List<String> voters =
        VoterEnsemble.known(node).voters().stream()
            .map(voter -> voter.hostAndPort(NodePort.VOTER_CLIENT))
            .toList();
    System.setProperty("spark.deploy.zookeeper.url", String.join(",", voters));
    System.getProperties().putAll(SparkSettings.forDaemon(node));
    SparkMasters masters = SparkMasters.of(node);
    Duration pause = CHECK_INTERVAL.multipliedBy(node.timeoutFactor());
    Thread watchdog =
        new Thread(
            () -> {
              awaitStuckRecovery(() -> masters.isRecovering(node.address()), pause);
              Watchdog.halt("Recovery does not end; restarting");
            },
            "recovery-check");
    watchdog.setDaemon(true);
    watchdog.start();
    ChildMain.run(
        "org.apache.spark.deploy.master.Master",
        List.of(
            "--host", node.address().host(),
            "--port", SparkSettings.port(node, NodePort.SPARK_MASTER),
            "--webui-port", SparkSettings.port(node, NodePort.MASTER_PAGES)));
  }
}
