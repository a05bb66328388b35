package coref.cli.demo;

import coref.cli.options.OptionChecks;
import coref.config.NodeConfig;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.apache.logging.log4j.Level;
import org.apache.logging.log4j.core.config.Configurator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "demo",
    description = "The main job from nothing: a corpus, a day caught up, a question answered.")
public final class DemoCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Runs on a local cluster of 3 or more nodes, and kills one at the end.")
  Integer nodes;

  @Option(
      names = "--mentions",
      paramLabel = "N",
      description = "The size of the base. Default: ${DEFAULT-VALUE}.")
  long mentions = 40_000;

  @Override
  public Integer call() throws IOException, InterruptedException {
    OptionChecks.check("--mentions", mentions, 1000, 200_000);
    if (nodes != null) {
      OptionChecks.check("--nodes", nodes, NodeConfig.REPLICATION_FACTOR, 1000);
    }
    Configurator.setLevel("coref", Level.WARN);
    try (DemoService service = new DemoService()) {
      new Demo(service, mentions, spec.commandLine().getOut()).run(nodes);
    }
    return 0;
  }
}
