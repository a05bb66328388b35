package coref.node.voter;

import coref.common.Periodic;
import coref.config.NodeAddress;
import coref.config.NodeConfig;
import coref.config.NodePort;
import coref.coordination.patches.FourLetterWords;
import coref.coordination.patches.RecoveringQuorumPeer;
import coref.coordination.patches.RecoveryQuorum;
import coref.coordination.patches.VoterFolder;
import coref.coordination.process.ChildSpec;
import coref.coordination.process.JvmOptions;
import coref.coordination.zookeeper.LostVoters;
import coref.coordination.zookeeper.VoterEnsemble;
import coref.coordination.zookeeper.VoterStatus;
import coref.coordination.zookeeper.ZooKeeperSecurity;
import coref.rpc.ProcessRole;
import coref.rpc.RpcMethod;
import coref.rpc.StatusClient;
import coref.rpc.StatusServer;
import java.io.IOException;
import java.net.SocketException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BooleanSupplier;
import org.apache.curator.utils.ThreadUtils;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The voter's process: a ZooKeeper server, a register, and the {@link EnsembleReconfigurer} while
 * it leads.
 */
public final class VoterMain {
  /** It grows on demand, for ledgers' metadata and ten minutes of manifests. */
  private static final int HEAP_MB = 384;

  /** A follower hears of a change of the voters a moment after others do. */
  private static final int MAX_OUTDATED_CHECKS = 3;

  private static final Map<String, String> PROPERTIES =
      Map.ofEntries(
          Map.entry(
              "authProvider.1", "org.apache.zookeeper.server.auth.SASLAuthenticationProvider"),
          Map.entry("sessionRequireClientSASLAuth", "true"),
          // Whoever gets this far knows the secret, and may do everything.
          Map.entry("skipACL", "yes"),
          Map.entry("admin.enableServer", "false"),
          Map.entry("jmx.log4j.disable", "true"),
          Map.entry("preAllocSize", "4096"),
          Map.entry("snapCount", "50000"),
          Map.entry("snapSizeLimitInKb", "65536"),
          Map.entry("commitLogCount", "500"),
          // A leader's log on disk has a gap wherever it once caught up by a snapshot, and would
          // be sent to a follower as it is. So one that is further behind gets a snapshot.
          Map.entry("snapshotSizeFactor", "-1"),
          Map.entry("maxResponseCacheSize", "16"),
          Map.entry("maxGetChildrenResponseCacheSize", "16"),
          // Each hand-over to a pool is a context switch, and there may be one core.
          Map.entry("commitProcessor.numWorkerThreads", "0"),
          Map.entry("cnxTimeout", "2000"),
          Map.entry("fastleader.maxNotificationInterval", "1000"),
          Map.entry("leaderConnectDelayDuringRetryMs", "400"));

  private final Logger log = LoggerFactory.getLogger(VoterMain.class);
  private final NodeConfig node;
  private final long id;
  private final VoterFolder folder;
  private final RecoveringQuorumPeer peer;
  private final VoterRegister register;
  private int outdatedChecks;

  private VoterMain(NodeConfig node, long id) throws IOException {
    this.node = node;
    this.id = id;
    this.folder = new VoterFolder(node, id);
    this.peer = new RecoveringQuorumPeer(node, folder);
    this.register = new VoterRegister(node, peer);
  }

  public static ChildSpec child(NodeConfig node, BooleanSupplier isVoter) {
    // In a large cluster every request of every gateway passes through one thread of each voter.
    boolean isBusy = node.timeoutFactor() > 1 && node.cores() > 1;
    List<String> options =
        isBusy ? JvmOptions.FRUGAL_COMPILER : List.of(JvmOptions.QUICK_COMPILER_ONLY);
    return new ChildSpec(
        "voter",
        VoterMain.class,
        HEAP_MB * node.timeoutFactor(),
        options,
        members -> isVoter.getAsBoolean());
  }

  public static void main(String[] args) throws Exception {
    NodeConfig node = NodeConfig.load(Path.of(args[0]));
    ProcessRole.VOTER.assume();
    PROPERTIES.forEach((key, value) -> System.setProperty("zookeeper." + key, value));
    ZooKeeperSecurity.installForVoter(node);
    // The peer reads this when it is made, which is before the settings are.
    QuorumPeerConfig.setReconfigEnabled(true);
    FourLetterWords.disable();
    VoterEnsemble known = VoterEnsemble.known(node);
    new VoterMain(node, known.idOf(node.address()).orElseThrow()).run(known);
    System.exit(1);
  }

  private void run(VoterEnsemble known) throws Exception {
    ScheduledExecutorService chores =
        Executors.newScheduledThreadPool(5, ThreadUtils.newGenericThreadFactory("voter-checks"));
    repeat(chores, new EnsembleReconfigurer(node, peer)::step, Duration.ofSeconds(2));
    repeat(chores, new LeaderConnectivityCheck(node, peer)::step, LeaderConnectivityCheck.INTERVAL);
    repeat(chores, new LeaderStallCheck(peer)::step, Duration.ofSeconds(1));
    repeat(chores, new SlowLinkCheck(node, peer)::step, SlowLinkCheck.INTERVAL);
    repeat(chores, new TreeDivergenceCheck(node, peer, folder)::step, Duration.ofSeconds(2));
    repeat(chores, peer::settleProposedVoters, Duration.ofSeconds(1));
    repeat(chores, peer::checkFiles, Duration.ofSeconds(1));
    repeat(chores, register::reloadIfChanged, Duration.ofSeconds(1));
    repeat(chores, this::exitIfOutdated, Duration.ofSeconds(2));
    repeat(chores, this::spendLostVoters, Duration.ofSeconds(2));
    repeat(chores, this::logLoad, Duration.ofSeconds(10));
    repeat(chores, this::purge, Duration.ofMinutes(1));
    try (StatusServer forVoters = listen(NodePort.VOTER_PEERS);
        StatusServer forOthers = listen(NodePort.VOTER_STATUS)) {
      peer.serve(folder.configure(known));
    } catch (RuntimeException e) {
      resetIfSafe(known, e);
      throw e;
    } finally {
      chores.shutdownNow();
    }
  }

  /** Each port has its own thread. */
  private StatusServer listen(NodePort port) throws IOException {
    return new StatusServer(node, port, () -> peer.status().orElse(null), this::answer);
  }

  private CompletableFuture<byte[]> answer(RpcMethod call, byte[] payload) {
    return switch (call) {
      case VOTER_DISK -> StatusServer.toJson(peer.disk().orElse(null));
      case REGISTER_VERSION, REGISTER_VALUE -> register.answer(call, payload);
      default -> CompletableFuture.failedFuture(new IOException(call + " is not for this port"));
    };
  }

  private static void repeat(ScheduledExecutorService chores, Runnable chore, Duration pause) {
    var unused = Periodic.schedule(chores, pause, pause, chore);
  }

  /**
   * Files that ZooKeeper cannot load are of no use while a quorum runs without them. And after a
   * loss of power the others would wait for ever for this voter, so it then answers as an empty
   * one.
   */
  private void resetIfSafe(VoterEnsemble known, RuntimeException failure) throws IOException {
    if (peer.status().isPresent()) {
      return;
    }
    Collection<VoterStatus> heard = VoterStatus.askAll(known, StatusClient.of(node)).values();
    long running =
        heard.stream()
            .filter(voter -> voter.serving() && known.byId().containsKey(voter.id()))
            .count();
    if (running >= known.quorum()) {
      log.error("Cannot load this voter's files. Deleting them, to copy the leader's");
      folder.delete();
    } else if (isOfReading(failure)
        && RecoveryQuorum.of(known, id, heard, Set.of()).canDiscardOwnDisk()) {
      log.error("Cannot load this voter's files", failure);
      folder.discardDataAndHalt("what ZooKeeper can load");
    }
  }

  /** ZooKeeper wraps such a failure, and one to open a port. */
  private static boolean isOfReading(RuntimeException failure) {
    return failure.getCause() instanceof IOException cause && !(cause instanceof SocketException);
  }

  /**
   * The node was replaced as a voter and chosen again, before its supervisor noticed. Or it serves
   * in a quorum of old disks, whose list of voters has long been replaced. Or lost voters have been
   * dropped, which ZooKeeper learns only at a start.
   */
  private void exitIfOutdated() {
    try {
      VoterEnsemble known = VoterEnsemble.known(node);
      boolean outdated =
          peer.status()
              .filter(it -> it.ensemble().version() < known.version())
              .filter(it -> it.level() || known.wasForcedFrom(it.ensemble().version()))
              .isPresent();
      outdatedChecks = outdated ? outdatedChecks + 1 : 0;
      if (outdatedChecks >= MAX_OUTDATED_CHECKS
          || known.idOf(node.address()).filter(now -> now != id).isPresent()) {
        log.warn("The voters are now {}. Starting again", known.all());
        Runtime.getRuntime().halt(0);
      }
    } catch (IOException e) {
      log.warn("Could not read the list of voters: {}", e.toString());
    }
  }

  private void spendLostVoters() {
    try {
      if (!LostVoters.inForce(node).isEmpty()
          && peer.status().filter(VoterStatus::serving).isPresent()) {
        VoterEnsemble now = peer.ensemble();
        Map<NodeAddress, VoterStatus> heard = VoterStatus.askAll(now, StatusClient.of(node));
        LostVoters.spend(
            node,
            it -> !now.voters().contains(it) || (heard.containsKey(it) && heard.get(it).serving()));
      }
    } catch (IOException e) {
      log.warn("Could not end the declaration of lost voters: {}", e.toString());
    }
  }

  /** ZooKeeper's own ways to tell this are turned off, since they need no secret. */
  private void logLoad() {
    ZooKeeperServer server = peer.getActiveServer();
    if (server != null && server.isRunning()) {
      DataTree tree = server.getZKDatabase().getDataTree();
      log.info(
          "Load: requests={} transactions={} connections={} watches={} znodes={} bytes={}",
          server.serverStats().getPacketsReceived(),
          ZxidUtils.getCounterFromZxid(tree.lastProcessedZxid),
          server.getNumAliveConnections(),
          tree.getWatchCount(),
          tree.getNodeCount(),
          tree.cachedApproximateDataSize());
    }
  }

  private void purge() {
    try {
      folder.purge();
    } catch (IOException | RuntimeException e) {
      log.warn("Could not delete old snapshots: {}", e.toString());
    }
  }
}
