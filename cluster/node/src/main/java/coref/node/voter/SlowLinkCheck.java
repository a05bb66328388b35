package coref.node.voter;

import coref.config.NodeConfig;
import coref.coordination.health.ImpairedNodes;
import coref.coordination.health.Impairment;
import coref.coordination.patches.RecoveringQuorumPeer;
import coref.coordination.zookeeper.VoterStatus;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.time.Duration;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.zookeeper.server.ServerCnxn;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps others from waiting for a voter whose node reports a slow link. It gives up the lead, and
 * hangs up on other nodes' sessions, which then choose the voter that answers first. A hung disk is
 * no reason, since the other voters' disks are enough to commit. See journal/slow-is-a-fault.md.
 */
final class SlowLinkCheck {
  static final Duration INTERVAL = Duration.ofMillis(500);

  private static final Logger LOG = LoggerFactory.getLogger(SlowLinkCheck.class);

  /** An election costs a large cluster much, and its voters' queues are often full. */
  private static final Duration PATIENCE_PER_TIMEOUT_STEP = Duration.ofSeconds(5);

  private static final Duration MIN_RESIGNATION_INTERVAL = Duration.ofSeconds(20);

  private final NodeConfig node;
  private final RecoveringQuorumPeer peer;
  private long soundAtNanos = System.nanoTime();
  private long mayResignAtNanos = System.nanoTime();

  SlowLinkCheck(NodeConfig node, RecoveringQuorumPeer peer) {
    this.node = node;
    this.peer = peer;
  }

  void step() {
    long now = System.nanoTime();
    ZooKeeperServer server = peer.getActiveServer();
    if (server == null || peer.status().filter(VoterStatus::serving).isEmpty()) {
      return;
    }
    ImpairedNodes reports = ImpairedNodes.parse(peer.childrenOf(ImpairedNodes.FOLDER));
    Impairment own = reports.all().get(node.address());
    if (own == Impairment.HUNG_DISK
        || !reports.shouldMakeWay(node.address(), peer.ensemble().voters())) {
      soundAtNanos = now;
      return;
    }
    if (now - soundAtNanos < PATIENCE_PER_TIMEOUT_STEP.toNanos() * (node.timeoutFactor() - 1)) {
      return;
    }
    if (peer.status().filter(VoterStatus::leads).isPresent() && now - mayResignAtNanos >= 0) {
      LOG.warn("This node is impaired: {}. Resigning", own.description);
      mayResignAtNanos = now + MIN_RESIGNATION_INTERVAL.toNanos();
      peer.resign();
    }
    hangUpOnOtherNodes(server);
  }

  private static void hangUpOnOtherNodes(ZooKeeperServer server) {
    Stream.of(server.getServerCnxnFactory(), server.getSecureServerCnxnFactory())
        .filter(Objects::nonNull)
        .forEach(
            port -> {
              for (ServerCnxn connection : port.getConnections()) {
                if (isOfOtherNode(connection.getRemoteSocketAddress())) {
                  connection.close(ServerCnxn.DisconnectReason.CLOSE_CONNECTION_COMMAND);
                }
              }
            });
  }

  private static boolean isOfOtherNode(InetSocketAddress client) {
    try {
      return client != null
          && !client.getAddress().isLoopbackAddress()
          && NetworkInterface.getByInetAddress(client.getAddress()) == null;
    } catch (SocketException e) {
      return false;
    }
  }
}
