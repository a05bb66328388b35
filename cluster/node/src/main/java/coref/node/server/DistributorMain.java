package coref.node.server;

import coref.config.NodeConfig;
import coref.coordination.process.ChildSpec;
import coref.node.election.DistributorCandidate;
import coref.node.election.DistributorProcesses;
import coref.rpc.EventLoop;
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
