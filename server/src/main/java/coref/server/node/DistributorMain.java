package coref.server.node;

import coref.cluster.config.NodeConfig;
import coref.cluster.election.DistributorCandidate;
import coref.cluster.election.DistributorProcesses;
import coref.cluster.process.ChildSpec;
import coref.cluster.rpc.EventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Starts a {@link DistributorCandidate}, and gives it the way to the shard servers. */
public final class DistributorMain {
  private DistributorMain() {}

  /** What the supervisor starts: the executor, and on some nodes this class. */
  public static List<ChildSpec> children(NodeConfig node) {
    return DistributorProcesses.of(node, DistributorMain.class);
  }

  /** The one argument is the node's folder. */
  public static void main(String[] args) throws IOException {
    NodeConfig node = NodeConfig.load(Path.of(args[0]));
    DistributorCandidate.run(node, members -> new NodeClients(new EventLoop(), node, members::get));
  }
}
