package coref.cli.service;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import coref.cli.options.NodeOptions;
import coref.cli.options.OptionChecks;
import coref.common.BadInputException;
import coref.config.NodeConfig;
import coref.config.NodePort;
import coref.config.RemovedSettings;
import coref.node.LocalCluster;
import coref.node.LocalCluster.ClusterFile;
import coref.node.LocalCluster.Settings;
import coref.node.server.ClientListener;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "up",
    description = "Starts a cluster on this machine, or brings one back. Returns when it serves.")
public final class ClusterUpCommand implements Callable<Integer> {
  /** By name, since that class lists this command. Each {@code cluster.json} stores the name. */
  private static final String MAIN_CLASS = "coref.cli.Main";

  private static final int DEFAULT_NODES = 5;
  private static final int PROBE_MILLIS = 5_000;
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  @Spec CommandSpec spec;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "3 or more. Default: as many as DIR has, or 5. More than it has adds nodes.")
  Integer nodes;

  @Option(names = "--dir", required = true, description = "Holds the nodes and cluster.json.")
  Path dir;

  @Option(
      names = "--port",
      description = "The first port of a new cluster; each node takes 16. Default: any free.")
  Optional<Integer> port;

  @Option(
      names = "--zones",
      split = ",",
      paramLabel = "ZONE",
      description = "Puts the new nodes in these zones, in turn.")
  List<String> zones = List.of();

  @Mixin NodeOptions options;

  @Override
  public Integer call() throws IOException, InterruptedException {
    RemovedSettings.requireNone(options.settings);
    LocalCluster cluster = new LocalCluster(dir);
    int existing = cluster.nodes().size();
    if (existing > 0 && options.shards != null) {
      OptionChecks.requireSameShards(options.shards, cluster.nodes().get(0).shards(), dir);
    }
    int count = nodes != null ? nodes : existing > 0 ? existing : DEFAULT_NODES;
    if (existing > 0) {
      requireSamePortsAndZones(cluster.nodes(), count);
    }
    for (NodeConfig node : cluster.nodes()) {
      ClientListener.requireProtected(count == existing ? options.applyTo(node) : node);
    }
    for (String name : cluster.dropRemovedSettings()) {
      spec.commandLine()
          .getErr()
          .printf("Dropped the setting %s: the service no longer uses Spark.%n", name);
    }
    if (count == existing) {
      cluster.reconfigure(options::applyTo);
    }
    spec.commandLine().getErr().printf("Starting %d nodes in %s%n", count, dir).flush();
    Settings settings = options.plan(count, port);
    cluster.plan(settings, zones);
    ClusterFile listing = up(cluster, settings);
    PrintWriter out = spec.commandLine().getOut();
    listing.nodes().forEach(node -> out.println(node.id() + "\t" + node.url()));
    out.flush();
    spec.commandLine().getErr().printf("The token is in %s%n", dir.resolve("cluster.json")).flush();
    return 0;
  }

  private void requireSamePortsAndZones(List<NodeConfig> old, int count) {
    int first = old.get(0).address().port(NodePort.HTTP);
    if (port.isPresent() && port.get() != first) {
      throw new BadInputException(
          "--port is %d, but %s keeps its ports, from %d on.".formatted(port.get(), dir, first));
    }
    if (count == old.size()
        && !zones.isEmpty()
        && IntStream.range(0, count)
            .anyMatch(i -> !old.get(i).zone().equals(zones.get(i % zones.size())))) {
      throw new BadInputException(
          "--zones is for new nodes, and the nodes of %s are in other zones.".formatted(dir));
    }
  }

  /**
   * Returns when every node serves. A cluster that was down and does not come up is stopped, unless
   * it is upgrading: that would begin again.
   */
  public static ClusterFile up(LocalCluster cluster, Settings settings)
      throws IOException, InterruptedException {
    cluster.plan(settings);
    boolean wasDown = cluster.nodes().stream().allMatch(node -> cluster.processes(node).isEmpty());
    try {
      ClusterFile listing = cluster.start(List.of(MAIN_CLASS, "node", "--config"));
      cluster.await(node -> probe(node).map(NotReady::reason), TIMEOUT);
      return listing;
    } catch (IOException e) {
      if (cluster.nodes().stream()
          .flatMap(node -> probe(node).stream())
          .anyMatch(NotReady::upgrading)) {
        throw new IOException(
            "The nodes are still upgrading their data, and go on with it. `coref status` says when they are done.",
            e);
      }
      if (wasDown) {
        cluster.stop();
      }
      throw e;
    }
  }

  private record NotReady(String reason, boolean upgrading) {}

  /** Empty if the node is ready. */
  private static Optional<NotReady> probe(NodeConfig node) {
    try {
      var request = (HttpURLConnection) URI.create(node.url() + "/readyz").toURL().openConnection();
      request.setConnectTimeout(PROBE_MILLIS);
      request.setReadTimeout(PROBE_MILLIS);
      if (request instanceof HttpsURLConnection secure) {
        // The probe stays on this machine and carries no token, so any certificate will do.
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
        secure.setSSLSocketFactory(tls.getSocketFactory());
        secure.setHostnameVerifier((host, session) -> host.equals(node.address().host()));
      }
      int status = request.getResponseCode();
      JsonNode problem =
          status == HttpURLConnection.HTTP_UNAVAILABLE
              ? new ObjectMapper().readTree(request.getErrorStream())
              : MissingNode.getInstance();
      request.disconnect();
      String reason = problem.path("detail").asText("/readyz answers " + status + ".");
      return status == HttpURLConnection.HTTP_OK
          ? Optional.empty()
          : Optional.of(new NotReady(reason, problem.path("upgrading").asBoolean()));
    } catch (IOException | GeneralSecurityException e) {
      return Optional.of(new NotReady("Its server does not answer (" + e + ").", false));
    }
  }
}
