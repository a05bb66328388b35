package coref.node.election;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import coref.config.NodeConfig;
import coref.coordination.placement.SegmentLoadClient;
import coref.coordination.process.DiskProbe;
import coref.coordination.zookeeper.ClusterMembers;
import coref.coordination.zookeeper.MembershipCache;
import coref.coordination.zookeeper.ZooKeeperClients;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.UnaryOperator;
import org.apache.curator.framework.CuratorFramework;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A process that stands for election as distributor. It holds a ZooKeeper session and nothing else,
 * until it is next in line: then it becomes the {@link StandbyDistributor}. It serves one {@link
 * DistributorTerm} and exits, and the supervisor starts the next candidate. It does not stand while
 * its disk is full or hangs.
 */
public final class DistributorCandidate {
  private static final Logger LOG = LoggerFactory.getLogger(DistributorCandidate.class);

  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(1);

  /** Reaches the shard servers, whose protocol belongs to the module above. */
  public interface ShardServerConnector {
    SegmentLoadClient connect(MembershipCache members) throws IOException;
  }

  private DistributorCandidate() {}

  /** Never returns. */
  public static void run(NodeConfig node, ShardServerConnector servers) throws IOException {
    CuratorFramework curator = ZooKeeperClients.connect(node);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> exit(curator)));
    try {
      while (!DiskProbe.write(Path.of(node.dir()))) {
        Thread.sleep(DiskProbe.INTERVAL.toMillis());
      }
      curator.blockUntilConnected();
      DistributorElection election =
          new DistributorElection(
              curator,
              node.address(),
              ProcessHandle.current().pid(),
              () -> {
                LOG.warn("Deposed");
                exit(curator);
              });
      UnaryOperator<ClusterMembers> workers =
          SilentLeaderCheck.start(node, election)::withoutSilentNode;
      election.awaitNextInLine();
      StandbyDistributor standby = StandbyDistributor.prepare(node, curator, servers);
      standby.keepWarm(() -> election.leaderToSucceed().isPresent());
      new ClockComparison(standby.servers(), standby.members()::get).start();
      LOG.info("Ready to lead");
      String leaderZnode = election.awaitLeadership();
      LOG.info("Elected as {}", leaderZnode);
      Stopwatch sinceElection = Stopwatch.createStarted();
      DistributorTerm term = new DistributorTerm(node, curator, leaderZnode, standby, workers);
      LOG.info("Began the term in {} ms", sinceElection.elapsed().toMillis());
      term.run(() -> exit(curator));
    } catch (Exception | Error e) {
      LOG.error("Resigning", e);
    }
    exit(curator);
  }

  /** Ends the session if ZooKeeper is in reach, so that the next leader need not wait it out. */
  private static void exit(CuratorFramework curator) {
    Thread closing = new Thread(curator::close);
    closing.start();
    Uninterruptibles.joinUninterruptibly(closing, CLOSE_TIMEOUT);
    Runtime.getRuntime().halt(0);
  }
}
