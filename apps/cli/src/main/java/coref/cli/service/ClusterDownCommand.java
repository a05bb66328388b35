package coref.cli.service;

import coref.node.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "down", description = "Stops a cluster on this machine. Its data stays.")
final class ClusterDownCommand implements Callable<Integer> {
  @Option(names = "--dir", required = true, description = "The folder given to `cluster up`.")
  Path dir;

  @Override
  public Integer call() throws IOException, InterruptedException {
    new LocalCluster(dir).stop();
    return 0;
  }
}
