package coref.cli.service;

import static java.util.stream.Collectors.toSet;

import coref.config.NodeAddress;
import coref.node.voter.LossDeclaration;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "declare-lost",
    description =
        "Lets the running voters go on without those whose disks are gone for good. Run it once, on any node.")
final class ClusterDeclareLostCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Spec CommandSpec spec;

  @Parameters(arity = "1..*", split = ",", paramLabel = "HOST:PORT", description = "The voters.")
  List<String> voters;

  @Option(names = "--dir", required = true, description = "The folder of a node on this machine.")
  Path dir;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Set<NodeAddress> lost = voters.stream().map(NodeAddress::parse).collect(toSet());
    LossDeclaration.declare(ClusterFoundCommand.awaitNode(dir), lost, TIMEOUT);
    spec.commandLine()
        .getOut()
        .println("The voters go on without " + lost + ". Never start those on their old disks.");
    return 0;
  }
}
