package coref.cluster.spark;

import coref.cluster.node.ChildMain;
import coref.cluster.node.NodeConfig;
import coref.cluster.node.Port;
import coref.cluster.zookeeper.Ensemble;
import coref.cluster.zookeeper.Logins;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Starts Spark's master as {@code sbin/start-master.sh} does, with the node's settings. */
final class MasterMain {
  private MasterMain() {}

  public static void main(String[] args) throws IOException {
    NodeConfig node = NodeConfig.load(Path.of(args[0]));
    Logins.install(node.secret());
    List<String> voters =
        Ensemble.known(node).voters().stream()
            .map(voter -> voter.hostAndPort(Port.VOTER_CLIENT))
            .toList();
    System.setProperty("spark.deploy.zookeeper.url", String.join(",", voters));
    System.getProperties().putAll(SparkSettings.forDaemon(node));
    ChildMain.run(
        "org.apache.spark.deploy.master.Master",
        List.of(
            "--host", node.address().host(),
            "--port", SparkSettings.port(node, Port.SPARK_MASTER),
            "--webui-port", SparkSettings.port(node, Port.MASTER_PAGES)));
  }
}
