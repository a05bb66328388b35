package coref.coordination.zookeeper;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import coref.common.BadInputException;
import coref.common.Periodic;
import coref.config.NodeAddress;
import coref.config.NodeConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.utils.ThreadUtils;
import org.apache.zookeeper.CreateMode;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a node a live member, and has its {@link ClusterDiscovery} keep up with the voters. */
public final class NodeRegistration implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeRegistration.class);
  private static final long CHECK_INTERVAL_MILLIS = 1_000;
  private static final int SLOW_CHECKS = 5;
  private static final long DEREGISTER_TIMEOUT_MILLIS = 500;

  private final NodeConfig node;
  private final ClusterDiscovery discovery;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(ThreadUtils.newGenericThreadFactory("register"));
  private volatile CuratorFramework curator;
  private volatile MembershipCache membership;
  private volatile boolean joined;
  private volatile boolean withdrawn;
  private volatile boolean serverDown;
  private boolean reportedDown;
  private byte[] liveData;
  private long registeredSession;
  private int connectedChecks;
  private volatile int disconnectedChecks;

  /** A live node with this one's id, or null. */
  private volatile NodeAddress namesake;

  private volatile long namesakeSinceNanos;

  public NodeRegistration(NodeConfig node, ClusterDiscovery discovery) {
    this.node = node;
    this.discovery = discovery;
  }

  /** Returns once peers have been asked for the voters, so that no child starts on stale ones. */
  public void start() throws IOException {
    liveData = NodeFolders.znodeDataOf(node);
    discovery.askPeers();
    var unused =
        Periodic.schedule(
            thread, Duration.ZERO, Duration.ofMillis(CHECK_INTERVAL_MILLIS), this::check);
  }

  /** Whether the node may keep data: purges and drains know it only by its id. */
  public boolean isAdmitted() {
    return discovery.wasAdmitted() && namesake == null;
  }

  /** The same, or else it is out of touch, and its server should say why. */
  public boolean mayAnswer() {
    return namesake == null && (discovery.wasAdmitted() || disconnectedChecks > SLOW_CHECKS);
  }

  /** The live node that has this one's id, if there is one. */
  public Optional<NodeAddress> namesake() {
    return Optional.ofNullable(namesake);
  }

  /** Fails once another node has been live under this one's id for longer than a session lasts. */
  public void requireOwnId() {
    NodeAddress other = namesake;
    long limit = MILLISECONDS.toNanos(2L * ZooKeeperClients.sessionMillis(node));
    if (other != null && System.nanoTime() - namesakeSinceNanos > limit) {
      throw new BadInputException(
          "The node at %s has the id %s too. Choose another --id.".formatted(other, node.id()));
    }
  }

  public boolean joined() {
    return joined;
  }

  /** The supervisor's client. There is none until the node knows its cluster. */
  public Optional<CuratorFramework> curator() {
    return Optional.ofNullable(curator);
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

  /** See {@link DownServers}. */
  public void setServerDown(boolean down) {
    serverDown = down;
  }

  private String znode() {
    return "/" + new ClusterMember(node.id(), node.address(), node.zone(), true, false).znode();
  }

  private void check() {
    boolean before = joined;
    try {
      if (curator == null && !discovery.cluster().isEmpty()) {
        curator = ZooKeeperClients.connect(node);
        membership = new MembershipCache(curator);
      }
      if (curator != null && curator.getZookeeperClient().isConnected()) {
        discovery.learn(membership.ensemble(), /* own= */ true);
        joined = !withdrawn && ZooKeeperClients.call(this::register);
        if (joined) {
          discovery.admitted();
        }
        // A seed on a new disk may know nobody but seeds on new disks.
        if (discovery.hasIntroductions()
            || (discovery.isVoter() && ++connectedChecks % SLOW_CHECKS == 0)) {
          discovery.askPeers();
        }
      } else {
        joined = false;
        namesakeSinceNanos = System.nanoTime();
        int checks = disconnectedChecks + 1;
        disconnectedChecks = checks;
        // Seldom in a large cluster: all would ask the voters' nodes, in the middle of an election.
        if (checks % (node.timeoutFactor() * node.timeoutFactor()) == 0) {
          discovery.askPeersWhileWaiting();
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

  private boolean register() throws Exception {
    long session = curator.getZookeeperClient().getZooKeeper().getSessionId();
    Optional<ClusterMember> listed = membership.get().get(node.id());
    String znode = znode();
    if (session != registeredSession
        || listed.filter(it -> it.live() && znode.equals("/" + it.znode())).isEmpty()) {
      ZooKeeperClients.ensure(curator, MembershipCache.LIVE);
      if (findNamesake()) {
        return false;
      }
      if (listed.isPresent() && !znode.equals("/" + listed.get().znode())) {
        membership.remove(listed.get());
      }
      boolean isListed = listed.filter(it -> znode.equals("/" + it.znode())).isPresent();
      if (!discovery.wasAdmitted() && (!isListed || membership.isDrained(node.id()))) {
        // A new disk does not inherit the drain of an earlier node with its id.
        membership.setDraining(node.id(), false);
      }
      var live = curator.checkExists().forPath(MembershipCache.LIVE + znode);
      if (live == null || live.getEphemeralOwner() != session) {
        curator.delete().quietly().forPath(MembershipCache.LIVE + znode);
        curator
            .create()
            .withMode(CreateMode.EPHEMERAL)
            .forPath(MembershipCache.LIVE + znode, liveData);
      }
      ZooKeeperClients.ensure(curator, MembershipCache.MEMBERS + znode);
      LostNodes.removeIf(
          curator, lost -> lost.id().equals(node.id()) || lost.address().equals(node.address()));
      registeredSession = session;
    }
    boolean down = serverDown;
    reportedDown |= down;
    if (reportedDown) {
      DownServers.report(curator, node.id(), down);
      reportedDown = down;
    }
    return true;
  }

  /** In ZooKeeper itself: the cached members may not have been read yet. */
  private boolean findNamesake() throws Exception {
    NodeAddress found =
        curator.getChildren().forPath(MembershipCache.LIVE).stream()
            .map(live -> ClusterMember.parse(live, Set.of(), Set.of()))
            .filter(it -> it.id().equals(node.id()) && !it.address().equals(node.address()))
            .map(ClusterMember::address)
            .findAny()
            .orElse(null);
    if (found != null && namesake == null) {
      LOG.error("The node at {} has this id too: choose another --id", found);
      namesakeSinceNanos = System.nanoTime();
    }
    namesake = found;
    return found != null;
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
