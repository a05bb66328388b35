package coref.cluster.spark;

import coref.cluster.node.Address;
import coref.cluster.node.NodeConfig;
import coref.cluster.node.Port;
import coref.store.epoch.Site;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import org.apache.spark.executor.CoarseGrainedExecutorBackend;
import org.apache.spark.scheduler.cluster.CoarseGrainedSchedulerBackend;
import scala.Option;

/** Makes this JVM an executor of one driver. Spark ends the JVM when it loses that driver. */
public final class SparkExecutor {
  private final NodeConfig node;

  /** Does all that can be done before there is a driver. */
  public SparkExecutor(NodeConfig node, Site site) throws IOException {
    this.node = node;
    SparkSettings.applyToExecutor(node);
    Worker.install(node.id(), site, Path.of(node.dir()));
  }

  /** Runs tasks until the driver lets go of it. */
  public void serve(Address driver) {
    String url =
        "spark://%s@%s"
            .formatted(
                CoarseGrainedSchedulerBackend.ENDPOINT_NAME(),
                driver.hostAndPort(Port.SPARK_DRIVER));
    // Spark wants a number that it has not seen. It refuses a repeat, and we then start again.
    String id = String.valueOf(new SecureRandom().nextInt(Integer.MAX_VALUE));
    String host = node.address().host();
    var arguments =
        new CoarseGrainedExecutorBackend.Arguments(
            url,
            id,
            host,
            host,
            node.cores(),
            NodeClusterManager.APPLICATION,
            Option.empty(),
            Option.empty(),
            0);
    // The scheduler is told the node's id as the host: it never speculates within one host.
    CoarseGrainedExecutorBackend.run(
        arguments,
        (rpc, given, env, profile) ->
            new CoarseGrainedExecutorBackend(
                rpc,
                url,
                id,
                host,
                Crew.hostOf(node.id()),
                node.cores(),
                env,
                Option.empty(),
                profile));
  }
}
