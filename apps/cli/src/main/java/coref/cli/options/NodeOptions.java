package coref.cli.options;

import coref.common.BadInputException;
import coref.config.NodeConfig;
import coref.node.LocalCluster.Settings;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The options that {@code node} and {@code cluster up} share. */
public final class NodeOptions {
  /** Several, so that a lost node's work is spread, and the cluster has room to grow. */
  private static final int SHARDS_PER_NODE = 4;

  private static final int LOCAL_MEMORY_MB = 4096;
  private static final int LOST_AFTER_SECONDS = 30;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description =
          "Shards of a new cluster. `coref cluster split` doubles them."
              + " Default: four for each seed or local node.")
  public Integer shards;

  @Option(
      names = "--lost-after",
      paramLabel = "SECONDS",
      description =
          "How long a node may be away before it is replaced. Default: " + LOST_AFTER_SECONDS + ".")
  Integer lostAfterSeconds;

  @Option(names = "--cores", paramLabel = "N", description = "Cores that a node uses.")
  Integer cores;

  @Option(
      names = "--memory",
      paramLabel = "MB",
      description = "Memory for all of a node's processes.")
  Integer memoryMb;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "A further setting: see docs/deploy.md.")
  public Map<String, String> settings = new HashMap<>();

  /** For nodes on this machine: small ones, unless the user says otherwise. */
  public Settings plan(int nodes, Optional<Integer> port) {
    return new Settings(
        nodes,
        port,
        shardsFor(nodes),
        coresOr(1),
        memoryMbOr(LOCAL_MEMORY_MB),
        lostAfterSeconds(),
        settings);
  }

  /** An existing node's settings, with those that the user has given. */
  public NodeConfig applyTo(NodeConfig node) {
    Map<String, String> merged = new HashMap<>(node.settings());
    merged.putAll(settings);
    return new NodeConfig(
        node.id(),
        node.dir(),
        node.address(),
        node.seeds(),
        node.secretFile(),
        node.shards(),
        coresOr(node.cores()),
        memoryMbOr(node.memoryMb()),
        positive("--lost-after", lostAfterSeconds, node.lostAfterSeconds()),
        merged);
  }

  public int shardsFor(int foundingNodes) {
    return positive("--shards", shards, SHARDS_PER_NODE * foundingNodes);
  }

  public int coresOr(int fallback) {
    return positive("--cores", cores, fallback);
  }

  public int memoryMbOr(int fallback) {
    return positive("--memory", memoryMb, fallback);
  }

  public int lostAfterSeconds() {
    return positive("--lost-after", lostAfterSeconds, LOST_AFTER_SECONDS);
  }

  private static int positive(String option, Integer given, int fallback) {
    if (given != null && given < 1) {
      throw new BadInputException("%s is %d; expected 1 or more.".formatted(option, given));
    }
    return given == null ? fallback : given;
  }
}
