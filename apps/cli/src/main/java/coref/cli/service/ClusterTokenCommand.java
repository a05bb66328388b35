package coref.cli.service;

import coref.config.ClusterSecret;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "token", description = "Prints the admin token of the cluster with this secret.")
final class ClusterTokenCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Option(
      names = "--secret-file",
      required = true,
      paramLabel = "FILE",
      description = "The nodes' secret.")
  Path secretFile;

  @Override
  public Integer call() throws IOException {
    spec.commandLine().getOut().println(ClusterSecret.read(secretFile).adminToken());
    return 0;
  }
}
