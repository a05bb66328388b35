package coref.cluster.spark;

import coref.cluster.config.NodeConfig;
import coref.cluster.process.ChildSpec;
import coref.cluster.process.JvmOptions;
import java.util.List;
import java.util.Map;

/** The Spark processes that a node's supervisor keeps running. The worker starts the executor. */
public final class SparkDaemons {
  private static final int MASTER_HEAP_MB = 256;
  private static final int WORKER_HEAP_MB = 128;
  private static final List<String> OPTIONS = List.of(JvmOptions.QUICK_COMPILER_ONLY, "-Xmn8m");

  private SparkDaemons() {}

  /** A worker, and on three of the voters' nodes a master. None if the operator has a Spark. */
  public static List<ChildSpec> of(NodeConfig node) {
    SparkSettings.check(node);
    if (SparkSettings.externalMaster(node).isPresent()) {
      return List.of();
    }
    String host = node.address().host();
    Map<String, String> workerEnvironment =
        Map.of(
            "SPARK_LOCAL_IP",
            host,
            "SPARK_LOCAL_HOSTNAME",
            host,
            "SPARK_HOME",
            node.path("spark").toString(),
            "SPARK_SCALA_VERSION",
            "2.13",
            "SPARK_DIST_CLASSPATH",
            JvmOptions.classPath(),
            "SPARK_LOCAL_DIRS",
            ExecutorJvm.localFolder(node).toString(),
            "JAVA_HOME",
            System.getProperty("java.home"),
            ExecutorJvm.NODE_VARIABLE,
            node.dir());
    return List.of(
        new ChildSpec(
            "master",
            SparkMasterMain.class,
            MASTER_HEAP_MB * node.timeoutFactor(),
            OPTIONS,
            Map.of("SPARK_LOCAL_IP", host, "SPARK_LOCAL_HOSTNAME", host),
            members -> SparkMasters.among(members.voters()).contains(node.address())),
        new ChildSpec(
            "worker",
            SparkWorkerMain.class,
            WORKER_HEAP_MB,
            OPTIONS,
            workerEnvironment,
            all -> true));
  }
}
