package coref.coordination.patches;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.LeaderZooKeeperServer;
import org.apache.zookeeper.server.quorum.StateSummary;
import org.apache.zookeeper.server.quorum.auth.QuorumAuthServer;

/** ZooKeeper's leader, with changes to how it gathers its followers. */
final class PromiseCheckingLeader extends Leader {
  private static final StateSummary NO_HISTORY = new StateSummary(0, 0);
  private static final int LOGIN_MILLIS = 1_000;
  private static final long ASK_AGAIN_MILLIS = 100;

  private final RecoveringQuorumPeer peer;
  private volatile boolean promisesConfirmed;

  PromiseCheckingLeader(RecoveringQuorumPeer peer, LeaderZooKeeperServer server)
      throws IOException {
    super(peer, server);
    this.peer = peer;
  }

  /**
   * The leader's own thread and each follower's wait here for a quorum's promises, before anybody's
   * history is changed. They now also wait until {@link RecoveryQuorum#hasPromiseQuorum} holds.
   *
   * <p>A newcomer may be ahead of the leader, and is needed all the same. What only it has was
   * never committed, since it would have heard of its own promotion first.
   */
  @Override
  public void waitForEpochAck(long id, StateSummary history)
      throws IOException, InterruptedException {
    super.waitForEpochAck(id, peer.hasVote(id) ? history : NO_HISTORY);
    long deadline =
        System.nanoTime() + MILLISECONDS.toNanos((long) peer.getInitLimit() * peer.getTickTime());
    while (!promisesConfirmed) {
      if (peer.hasPromises()) {
        promisesConfirmed = true;
      } else if (System.nanoTime() - deadline > 0) {
        throw new IOException("The voters that promised to follow this leader no longer say so");
      } else {
        Thread.sleep(ASK_AGAIN_MILLIS);
      }
    }
  }

  /** Fails every election, and so every test, if a release of ZooKeeper has bypassed the wait. */
  void requireConfirmedPromises() {
    checkState(promisesConfirmed, "ZooKeeper began a term without calling waitForEpochAck");
  }

  /**
   * A leader admits followers one at a time. So one that falls silent while it logs in would keep
   * all the others out until the election has failed.
   */
  @Override
  public QuorumAuthServer getQuorumAuthServer() {
    QuorumAuthServer usual = super.getQuorumAuthServer();
    return new QuorumAuthServer() {
      @Override
      public void authenticate(Socket socket, DataInputStream in) throws IOException {
        int timeout = socket.getSoTimeout();
        socket.setSoTimeout(LOGIN_MILLIS);
        usual.authenticate(socket, in);
        socket.setSoTimeout(timeout);
      }

      @Override
      public void shutdown() {
        usual.shutdown();
      }
    };
  }
}
