package coref.node.voter;

import coref.config.NodeAddress;
import coref.config.NodeConfig;
import coref.config.NodePort;
import coref.coordination.patches.RecoveringQuorumPeer;
import coref.coordination.zookeeper.VoterStatus;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.apache.curator.utils.ThreadUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a leader resign that loses packets to every other voter. ZooKeeper would keep it for as
 * long as enough get through now and then, and each transaction would take seconds.
 *
 * <p>A probe only opens a connection. The kernel answers that, so a busy voter does not fail it.
 */
final class LeaderConnectivityCheck {
  static final Duration INTERVAL = Duration.ofMillis(500);

  private static final Logger LOG = LoggerFactory.getLogger(LeaderConnectivityCheck.class);

  /** If the whole network is bad, no other leader does better. */
  private static final Duration MIN_RESIGNATION_INTERVAL = Duration.ofSeconds(20);

  /** TCP sends a lost request to connect again after a second. */
  private static final int PROBE_TIMEOUT_MILLIS = 900;

  /** The outcomes of the last eight probes of one voter, a bit for each that failed. */
  record ProbeHistory(int failures) {
    static final ProbeHistory GOOD = new ProbeHistory(0);

    ProbeHistory after(boolean answered) {
      return new ProbeHistory((failures << 1 | (answered ? 0 : 1)) & 0xff);
    }

    /** One stall fails as many only if it is nearly long enough to end the term anyway. */
    boolean isBad() {
      return Integer.bitCount(failures) >= 3;
    }
  }

  private final NodeConfig node;
  private final RecoveringQuorumPeer peer;
  private final Map<NodeAddress, ProbeHistory> links = new ConcurrentHashMap<>();
  private final Executor probes =
      Executors.newCachedThreadPool(ThreadUtils.newGenericThreadFactory("probe"));
  private long mayResignAtNanos = System.nanoTime();

  LeaderConnectivityCheck(NodeConfig node, RecoveringQuorumPeer peer) {
    this.node = node;
    this.peer = peer;
  }

  void step() {
    if (peer.status().filter(VoterStatus::leads).isEmpty()) {
      links.clear();
      return;
    }
    List<NodeAddress> others =
        peer.ensemble().voters().stream().filter(it -> !it.equals(node.address())).toList();
    for (NodeAddress other : others) {
      links.putIfAbsent(other, ProbeHistory.GOOD);
      var unused =
          CompletableFuture.supplyAsync(() -> isReachable(other), probes)
              .thenAccept(
                  answered -> links.computeIfPresent(other, (at, link) -> link.after(answered)));
    }
    if (others.stream().map(links::get).allMatch(ProbeHistory::isBad)
        && System.nanoTime() - mayResignAtNanos >= 0) {
      LOG.warn("Packets to all other voters are being lost: check this node's network. Resigning");
      mayResignAtNanos = System.nanoTime() + MIN_RESIGNATION_INTERVAL.toNanos();
      peer.resign();
    }
  }

  /** Whether the node's machine accepts or refuses a connection at the first attempt. */
  private static boolean isReachable(NodeAddress voter) {
    try (Socket socket = new Socket()) {
      socket.connect(voter.socket(NodePort.VOTER_PEERS), PROBE_TIMEOUT_MILLIS);
      return true;
    } catch (IOException e) {
      return !(e instanceof SocketTimeoutException);
    }
  }
}
