package coref.cluster.zookeeper;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import coref.cluster.config.NodeAddress;
import coref.cluster.config.NodeConfig;
import coref.cluster.config.NodePort;
import coref.cluster.rpc.StatusClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.utils.ThreadUtils;
import org.apache.zookeeper.CreateMode;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node a live member, and keeps its list of voters fresh. That list comes from ZooKeeper,
 * or from other supervisors while ZooKeeper is out of reach: the voters may all have changed.
 */
public final class NodeRegistration implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeRegistration.class);
  private static final long CHECK_INTERVAL_MILLIS = 1_000;
  private static final int SEEDS_ASKED = 8;
  private static final long DEREGISTER_TIMEOUT_MILLIS = 500;

  private final NodeConfig node;
  private final StatusClient statuses;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(ThreadUtils.newGenericThreadFactory("register"));
  private volatile VoterEnsemble ensemble;
  private volatile CuratorFramework curator;
  private volatile MembershipCache membership;
  private volatile boolean joined;
  private volatile boolean withdrawn;
  private long registeredSession;
  private int disconnectedChecks;

  public NodeRegistration(NodeConfig node) throws IOException {
    this.node = node;
    this.statuses = StatusClient.of(node);
    this.ensemble = VoterEnsemble.known(node);
  }

  /** Returns once peers have been asked for the voters, so that no child starts on stale ones. */
  public void start() {
    askPeersForVoters();
    var unused = thread.scheduleWithFixedDelay(this::check, 0, CHECK_INTERVAL_MILLIS, MILLISECONDS);
  }

  public VoterEnsemble ensemble() {
    return ensemble;
  }

  public boolean isVoter() {
    return ensemble.idOf(node.address()).isPresent();
  }

  public boolean joined() {
    return joined;
  }

  public ClusterMembers members() {
    return membership == null ? ClusterMembers.NONE : membership.get();
  }

  /**
   * A node that is withdrawn is not live, although its session lasts. This touches no disk, and
   * does not wait for the thread that registers, which may hang in a write.
   */
  public void setWithdrawn(boolean withdrawn) {
    this.withdrawn = withdrawn;
    if (withdrawn && curator != null) {
      joined = false;
      try {
        curator.delete().quietly().forPath(MembershipCache.LIVE + znode());
      } catch (Exception e) {
        // ZooKeeper is out of reach, and so the session ends too.
      }
    }
  }

  private String znode() {
    return "/" + new ClusterMember(node.id(), node.address(), node.zone(), true, false).znode();
  }

  private void check() {
    boolean before = joined;
    try {
      if (curator == null) {
        curator = ZooKeeperClients.connect(node);
        membership = new MembershipCache(curator);
      }
      if (curator.getZookeeperClient().isConnected()) {
        learn(membership.ensemble());
        joined = !withdrawn && ZooKeeperClients.call(this::register);
      } else {
        joined = false;
        // Seldom in a large cluster: all would ask the voters' nodes, in the middle of an election.
        if (++disconnectedChecks % (node.timeoutFactor() * node.timeoutFactor()) == 0) {
          askPeersForVoters();
        }
      }
    } catch (IOException | RuntimeException e) {
      joined = false;
      LOG.warn("Could not check this node's membership: {}", e.toString());
    }
    if (joined != before) {
      LOG.info(joined ? "In touch with the cluster" : "Lost touch with ZooKeeper");
    }
  }

  private void askPeersForVoters() {
    List<NodeAddress> seeds = new ArrayList<>(node.seeds());
    Collections.shuffle(seeds);
    Set<NodeAddress> peers = new HashSet<>(seeds.subList(0, Math.min(seeds.size(), SEEDS_ASKED)));
    peers.addAll(ensemble.voters());
    peers.remove(node.address());
    for (NodeStatus peer : statuses.askAll(peers, NodePort.SUPERVISOR, NodeStatus.class).values()) {
      learn(peer.ensemble());
    }
  }

  /** The children read the file, so what cannot be saved is not yet learned. */
  private void learn(VoterEnsemble heard) {
    try {
      if (heard.version() > ensemble.version()) {
        heard.save(node);
        ensemble = heard;
        LOG.info("The voters are {}, with {} joining", heard.byId(), heard.joining());
      } else if (ensemble.version() > 0) {
        ensemble.save(node); // Writes only if the file has been damaged.
      }
    } catch (IOException e) {
      LOG.warn("Could not save the list of voters: {}", e.toString());
    }
  }

  private boolean register() throws Exception {
    long session = curator.getZookeeperClient().getZooKeeper().getSessionId();
    Optional<ClusterMember> listed = membership.get().get(node.id());
    String znode = znode();
    if (listed.isPresent() && !znode.equals("/" + listed.get().znode())) {
      if (listed.get().live() && !listed.get().address().equals(node.address())) {
        LOG.error("The node at {} has this id too: choose another --id", listed.get().address());
        return false;
      }
      membership.remove(listed.get());
    }
    if (session != registeredSession || listed.filter(ClusterMember::live).isEmpty()) {

      ZooKeeperClients.ensure(curator, MembershipCache.LIVE);
      var live = curator.checkExists().forPath(MembershipCache.LIVE + znode);
      if (live == null || live.getEphemeralOwner() != session) {
        curator.delete().quietly().forPath(MembershipCache.LIVE + znode);
        curator.create().withMode(CreateMode.EPHEMERAL).forPath(MembershipCache.LIVE + znode);
      }
      ZooKeeperClients.ensure(curator, MembershipCache.MEMBERS + znode);
      registeredSession = session;
    }
    return true;
  }

  /** Ends the session, unless ZooKeeper keeps it waiting: then the session times out. */
  @Override
  public void close() {
    thread.shutdownNow();
    if (membership != null) {
      membership.close();
      Thread goodbye = new Thread(curator::close, "goodbye");
      goodbye.setDaemon(true);
      goodbye.start();
      try {
        goodbye.join(DEREGISTER_TIMEOUT_MILLIS);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
