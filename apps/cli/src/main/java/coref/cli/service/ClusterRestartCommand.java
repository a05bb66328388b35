package coref.cli.service;

import coref.cli.options.OptionChecks;
import coref.config.NodeConfig;
import coref.node.restart.RemoteNodes;
import coref.node.restart.RollingRestart;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "restart",
    description = "Restarts every node, a zone or a node at a time, while the cluster goes on.")
final class ClusterRestartCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Option(names = "--dir", required = true, description = "The folder of a node on this machine.")
  Path dir;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description =
          "How long to wait after each step for a sound cluster. Default: ${DEFAULT-VALUE}.")
  int timeout = 1800;

  @Override
  public Integer call() throws IOException, InterruptedException {
    OptionChecks.check("--timeout", timeout, 1, Integer.MAX_VALUE);
    try (RemoteNodes nodes = new RemoteNodes(NodeConfig.load(dir))) {
      int restarted =
          new RollingRestart(
                  nodes, Duration.ofSeconds(timeout), spec.commandLine().getErr()::println)
              .run();
      spec.commandLine()
          .getOut()
          .printf("All %d nodes were restarted, and the cluster is sound.%n", restarted);
    }
    return 0;
  }
}
