package coref.server.node;

import coref.cluster.config.NodeConfig;
import coref.cluster.election.Candidate;
import coref.cluster.election.DistributorChildren;
import coref.cluster.process.Child;
import coref.server.EventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Starts a {@link Candidate}, and gives it the way to the shard servers. */
public final class DistributorMain {
  private DistributorMain() {}

  /** What the supervisor starts: the executor, and on some nodes this class. */
  public static List<Child> children(NodeConfig node) {
    return DistributorChildren.of(node, DistributorMain.class);
  }

  /** The one argument is the node's folder. */
  public static void main(String[] args) throws IOException {
    NodeConfig node = NodeConfig.load(Path.of(args[0]));
    Candidate.stand(node, members -> new Neighbours(new EventLoop(), node.secret(), members::get));
  }
}
