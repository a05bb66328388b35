package coref.cluster.election;

import com.google.common.util.concurrent.Uninterruptibles;
import coref.cluster.config.NodeConfig;
import coref.cluster.placement.ShardServers;
import coref.cluster.zookeeper.Membership;
import coref.cluster.zookeeper.ZooKeepers;
import java.io.IOException;
import java.time.Duration;
import org.apache.curator.framework.CuratorFramework;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A process that stands for distributor. It holds a ZooKeeper session and nothing else, until it is
 * next in line: then it becomes the {@link Standby}. It serves one {@link Term} and exits, and the
 * supervisor starts the next candidate.
 */
public final class Candidate {
  private static final Logger LOG = LoggerFactory.getLogger(Candidate.class);

  private static final Duration CLOSE_LIMIT = Duration.ofSeconds(1);

  /** Reaches the shard servers, whose protocol belongs to the module above. */
  public interface Connector {
    ShardServers connect(Membership members) throws IOException;
  }

  private Candidate() {}

  /** Never returns. */
  public static void stand(NodeConfig node, Connector servers) throws IOException {
    CuratorFramework curator = ZooKeepers.connect(node);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> exit(curator)));
    try {
      curator.blockUntilConnected();
      Election election =
          new Election(
              curator,
              node.id(),
              () -> {
                LOG.warn("Deposed");
                exit(curator);
              });
      election.awaitNextInLine();
      Standby standby = Standby.prepare(node, curator, servers);
      LOG.info("Ready to lead");
      String leaderZnode = election.win();
      LOG.info("Elected as {}", leaderZnode);
      new Term(node, curator, leaderZnode, standby).serve();
    } catch (Exception | Error e) {
      LOG.error("Resigning", e);
    }
    exit(curator);
  }

  /** Ends the session if ZooKeeper is in reach, so that the next leader need not wait it out. */
  private static void exit(CuratorFramework curator) {
    Thread closing = new Thread(curator::close);
    closing.start();
    Uninterruptibles.joinUninterruptibly(closing, CLOSE_LIMIT);
    Runtime.getRuntime().halt(0);
  }
}
