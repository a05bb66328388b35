package coref.cli.service;

import coref.config.NodeConfig;
import coref.coordination.zookeeper.Founding;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "found",
    description =
        "Founds a new cluster on seeds that run on empty folders. Run it once, on any node.")
final class ClusterFoundCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int NODE_START_SECONDS = 120;

  @Spec CommandSpec spec;

  @Option(names = "--dir", required = true, description = "The folder of a node on this machine.")
  Path dir;

  @Override
  public Integer call() throws IOException, InterruptedException {
    String id = Founding.found(awaitNode(dir), TIMEOUT);
    spec.commandLine().getOut().println("Founded the cluster " + id);
    return 0;
  }

  /** The node may have been started a moment ago, and may first make its class-data archive. */
  static NodeConfig awaitNode(Path dir) throws IOException, InterruptedException {
    for (int i = 0; i < NODE_START_SECONDS && Files.notExists(dir.resolve("node.json")); i++) {
      Thread.sleep(1_000);
    }
    return NodeConfig.load(dir);
  }
}
