package coref.node.election;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import coref.common.Periodic;
import coref.common.ThreadPools;
import coref.config.NodeAddress;
import coref.config.NodeConfig;
import coref.config.NodePort;
import coref.coordination.zookeeper.ClusterMembers;
import coref.coordination.zookeeper.VoterEnsemble;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.rpc.RpcMethod;
import coref.rpc.StatusClient;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.apache.curator.framework.recipes.cache.ChildData;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets the next in line depose a leader whose whole node is silent, long before its session ends.
 *
 * <p>The session has to outlast a full collection of the distributor's heap, and an election of
 * ZooKeeper's leader. Neither keeps that node's supervisor and voter from answering a ping. A false
 * alarm costs the epoch under way and no more, since the deposed leader's writes are fenced.
 *
 * <p>In a large cluster those two may be too busy to answer for some rounds more. But a busy node
 * still accepts connections, since its kernel does that. So one that accepts none is deposed as
 * soon as in a small cluster.
 */
final class SilentLeaderCheck {
  private static final Logger LOG = LoggerFactory.getLogger(SilentLeaderCheck.class);

  private static final Duration PAUSE = Duration.ofMillis(250);

  /** A ping without an answer takes this long. So does one that is refused, as a cut may do. */
  private static final Duration ROUND = Duration.ofSeconds(1);

  private static final int MIN_SILENT_ROUNDS = 3;

  /** Whether a port answers. It completes within about a round, and never fails. */
  interface Pings {
    CompletableFuture<Boolean> ping(NodeAddress node, NodePort port);
  }

  private record Verdict(NodeAddress silentNode, long nanos) {}

  private final NodeAddress self;
  private final Duration session;
  private final LongSupplier nanoTime;
  private final Pings pings;
  private final Pings connections;
  private final int maxSilentRounds;
  private String suspect = "";
  private int silentRounds;
  private int closedRounds;
  private volatile Verdict verdict;

  /**
   * @param connections only open one
   */
  SilentLeaderCheck(
      NodeAddress self,
      Pings pings,
      Pings connections,
      int maxSilentRounds,
      Duration session,
      LongSupplier nanoTime) {
    this.connections = connections;
    this.session = session;
    this.nanoTime = nanoTime;
    this.self = self;
    this.pings = pings;
    this.maxSilentRounds = maxSilentRounds;
  }

  static SilentLeaderCheck start(NodeConfig node, DistributorElection election) throws IOException {
    StatusClient client = StatusClient.of(node);
    Pings pings =
        (peer, port) ->
            client
                .call(peer, port, RpcMethod.PING, new byte[0])
                .thenApply(answer -> true)
                .exceptionallyCompose(failure -> new CompletableFuture<>())
                .completeOnTimeout(false, ROUND.toMillis(), MILLISECONDS);
    Executor probes = Executors.newCachedThreadPool(ThreadPools.daemons("leader-probe"));
    SilentLeaderCheck check =
        new SilentLeaderCheck(
            node.address(),
            pings,
            (peer, port) -> supplyAsync(() -> accepts(peer, port), probes),
            MIN_SILENT_ROUNDS + node.timeoutFactor() - 1,
            Duration.ofMillis(ZooKeeperClients.sessionMillis(node)),
            System::nanoTime);
    Periodic.start(
        "leader-check",
        PAUSE,
        () -> election.leaderToSucceed().ifPresent(leader -> check.watch(node, election, leader)));
    return check;
  }

  private static boolean accepts(NodeAddress node, NodePort port) {
    try (Socket socket = new Socket()) {
      socket.connect(node.socket(port), (int) ROUND.toMillis());
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private void watch(NodeConfig node, DistributorElection election, ChildData leader) {
    try {
      String owner = CandidateZnodes.owner(leader.getData());
      List<NodeAddress> voters = VoterEnsemble.known(node).voters();
      Optional<NodeAddress> address =
          voters.stream().filter(voter -> CandidateZnodes.isOn(voter, owner)).findAny();
      if (address.isPresent() && staysSilent(leader.getPath(), address.get(), voters)) {
        LOG.warn("Deposing the distributor, since its node {} is silent", address.get());
        election.depose(leader);
      }
    } catch (IOException e) {
      LOG.warn("Will try again: {}", e.getMessage());
    }
  }

  /**
   * One round of pings. It counts rounds and reads no clock, and a round counts only if this node's
   * own supervisor and those of most voters answer. So a candidate that was paused, starved or cut
   * off blames nobody else.
   */
  boolean staysSilent(String leaderZnode, NodeAddress leader, List<NodeAddress> voters) {
    int before = leaderZnode.equals(suspect) ? silentRounds : 0;
    List<CompletableFuture<Boolean>> accepted =
        Stream.of(NodePort.SUPERVISOR, NodePort.VOTER_PEERS)
            .map(port -> before > 0 ? connections.ping(leader, port) : completedFuture(true))
            .toList();
    CompletableFuture<Boolean> own = pings.ping(self, NodePort.SUPERVISOR);
    List<CompletableFuture<Boolean>> answers =
        List.of(pings.ping(leader, NodePort.SUPERVISOR), pings.ping(leader, NodePort.VOTER_STATUS));
    List<CompletableFuture<Boolean>> witnesses =
        voters.stream()
            .filter(voter -> !voter.equals(leader))
            .map(voter -> voter.equals(self) ? own : pings.ping(voter, NodePort.SUPERVISOR))
            .toList();
    boolean silent =
        own.join()
            && answers.stream().noneMatch(CompletableFuture::join)
            && 2 * witnesses.stream().filter(CompletableFuture::join).count() > voters.size();
    suspect = leaderZnode;
    silentRounds = silent ? before + 1 : 0;
    boolean closed = silent && accepted.stream().noneMatch(CompletableFuture::join);
    closedRounds = closed ? closedRounds + 1 : 0;
    // The first silent round opens no connection.
    if (silentRounds < maxSilentRounds && 1 + closedRounds < MIN_SILENT_ROUNDS) {
      return false;
    }
    verdict = new Verdict(leader, nanoTime.getAsLong());
    return true;
  }

  /**
   * The members without a node that was just found silent. It counts as live until its session
   * ends, and the first epoch would wait for its worker to time out as well.
   */
  ClusterMembers withoutSilentNode(ClusterMembers members) {
    Verdict last = verdict;
    if (last == null || nanoTime.getAsLong() - last.nanos > session.toNanos()) {
      return members;
    }
    return new ClusterMembers(
        members.all().stream().filter(it -> !it.address().equals(last.silentNode)).toList(),
        members.voters());
  }
}
