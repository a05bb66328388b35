package coref.cli.demo;

import coref.cli.service.ClusterUpCommand;
import coref.client.CorefClient;
import coref.common.DurableFiles;
import coref.config.NodeConfig;
import coref.node.LocalCluster;
import coref.node.LocalCluster.ClusterFile;
import coref.node.LocalCluster.Settings;
import coref.server.gateway.http.ListenAddress;
import coref.server.local.LocalService;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/** The demo's processes and its temporary folder. None of them outlives it, even after Ctrl-C. */
final class DemoService implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int NODE_MEMORY_MB = 2048;
  private static final int LOST_AFTER_SECONDS = 600;

  private final Path folder = Files.createTempDirectory("coref-demo");
  private volatile LocalService service;
  private volatile LocalCluster cluster;

  DemoService() throws IOException {
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  Path folder() {
    return folder;
  }

  CorefClient startOneProcess() throws IOException {
    String token = UUID.randomUUID().toString();
    service =
        new LocalService(
            folder.resolve("service"),
            ListenAddress.loopback(),
            token,
            LocalService.Settings.DEFAULT);
    return new CorefClient(List.of(service.url()), token, TIMEOUT);
  }

  CorefClient startCluster(int nodes) throws IOException, InterruptedException {
    cluster = new LocalCluster(folder.resolve("cluster"));
    Settings settings =
        new Settings(
            nodes, Optional.empty(), nodes, 1, NODE_MEMORY_MB, LOST_AFTER_SECONDS, Map.of());
    ClusterFile listing = ClusterUpCommand.up(cluster, settings);
    List<URI> urls = listing.nodes().stream().map(node -> URI.create(node.url())).toList();
    return new CorefClient(urls, listing.token(), TIMEOUT);
  }

  /** Kills all of one node's processes, and returns its id. */
  String killNode() throws IOException, InterruptedException {
    NodeConfig victim = cluster.nodes().get(0);
    cluster.kill(victim);
    return victim.id();
  }

  @Override
  public synchronized void close() {
    if (!Files.exists(folder)) {
      return;
    }
    try {
      if (service != null) {
        service.close();
      }
      for (NodeConfig node : cluster == null ? List.<NodeConfig>of() : cluster.nodes()) {
        cluster.kill(node);
      }
      DurableFiles.deleteTree(folder);
    } catch (IOException | InterruptedException e) {
      System.err.println("Could not clean up " + folder + ": " + e);
    }
  }
}
