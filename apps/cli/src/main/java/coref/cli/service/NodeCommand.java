package coref.cli.service;

import com.sun.management.OperatingSystemMXBean;
import coref.cli.options.NodeOptions;
import coref.common.BadInputException;
import coref.config.GrownSize;
import coref.config.NodeAddress;
import coref.config.NodeConfig;
import coref.config.RemovedSettings;
import coref.coordination.process.ChildSpec;
import coref.node.NodeSupervisor;
import coref.node.server.ClientListener;
import coref.node.server.DistributorMain;
import coref.node.server.NodeServer;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "node", description = "Runs one node of a cluster, in the foreground.")
public final class NodeCommand implements Callable<Integer> {
  @Option(names = "--dir", description = "The node's own folder.")
  Path dir;

  @Option(
      names = "--seeds",
      split = ",",
      paramLabel = "HOST[:PORT]",
      description = "The three to five nodes that found the cluster. The same on every node.")
  List<String> seeds;

  @Option(
      names = "--secret-file",
      paramLabel = "FILE",
      description = "Holds the cluster's secret. The same on every node.")
  Path secretFile;

  @Option(
      names = "--host",
      description = "Where this node listens, and others reach it. Default: ${DEFAULT-VALUE}.")
  String host = "127.0.0.1";

  @Option(
      names = "--port",
      description = "The first of its 16 ports, and that of HTTP. Default: ${DEFAULT-VALUE}.")
  int port = NodeAddress.DEFAULT_PORT;

  @Option(names = "--id", description = "Its name. Default: HOST-PORT.")
  String id;

  @Option(
      names = "--zone",
      description = "Its rack or zone. Copies and voters are spread over those.")
  String zone;

  @Mixin NodeOptions options;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "Takes everything from a file instead, such as node.json in a node's folder.")
  Path config;

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeConfig node = config == null ? fromFlags() : NodeConfig.read(config);
    RemovedSettings.requireNone(node.settings());
    ClientListener.requireProtected(node);
    NodeSupervisor.run(GrownSize.applyTo(node), Optional.ofNullable(config), NodeCommand::roles);
    return 0;
  }

  /** What a node runs besides its voter and its bookie. */
  private static List<ChildSpec> roles(NodeConfig node) {
    List<ChildSpec> roles = new ArrayList<>(NodeServer.children(node));
    roles.addAll(DistributorMain.children(node));
    return roles;
  }

  private NodeConfig fromFlags() {
    if (dir == null || seeds == null || secretFile == null) {
      throw new BadInputException("Give --dir, --seeds and --secret-file, or else --config.");
    }
    Map<String, String> settings = new HashMap<>(options.settings);
    if (zone != null) {
      settings.put(NodeConfig.ZONE, zone);
    }
    var machine = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    return new NodeConfig(
        id == null ? host + "-" + port : id,
        dir.toAbsolutePath().normalize().toString(),
        new NodeAddress(host, port),
        seeds.stream().map(NodeAddress::parse).toList(),
        secretFile.toAbsolutePath().toString(),
        options.shardsFor(seeds.size()),
        options.coresOr(Runtime.getRuntime().availableProcessors()),
        options.memoryMbOr((int) (machine.getTotalMemorySize() >> 20)),
        options.lostAfterSeconds(),
        settings);
  }
}
