package coref.coordination.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import coref.config.NodeAddress;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.api.transaction.TransactionOp;
import org.apache.curator.utils.ThreadUtils;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A cached view of the {@link ClusterMembers}: four watches, however large the cluster is. */
public final class MembershipCache implements AutoCloseable {
  static final String MEMBERS = "/coref/members";
  static final String LIVE = "/coref/live";
  static final String DRAINING = "/coref/draining";

  /** What a draining node's flag holds once the drain has ended. Until then it is empty. */
  private static final String DRAINED = "drained";

  private static final Duration RECONNECT_TIMEOUT = Duration.ofSeconds(10);

  private static final Logger LOG = LoggerFactory.getLogger(MembershipCache.class);

  /** Changes come in bursts, and every process hears of each. The more there are, the longer. */
  private static final long DEBOUNCE_MILLIS = 200;

  private static final long SPREAD_MILLIS_PER_MEMBER = 3;

  private final CuratorFramework curator;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(ThreadUtils.newGenericThreadFactory("members"));
  private final List<Consumer<ClusterMembers>> listeners = new CopyOnWriteArrayList<>();
  private final AtomicBoolean scheduled = new AtomicBoolean();
  private final Watcher watcher = event -> refreshSoon();
  private final Map<String, FolderWatch> folders = new HashMap<>();

  private volatile VoterEnsemble ensemble = VoterEnsemble.parse("");
  private volatile ClusterMembers members = ClusterMembers.NONE;

  /** Reads the members before it returns, if ZooKeeper can be reached. */
  public MembershipCache(CuratorFramework curator) {
    this.curator = curator;
    curator.getConnectionStateListenable().addListener((client, state) -> refreshSoon());
    refresh();
  }

  /** Asks ZooKeeper itself whether this id is live at this address. */
  public static boolean isLive(ZooKeeper session, String id, NodeAddress address)
      throws IOException {
    return live(session).stream()
        .anyMatch(it -> it.id().equals(id) && it.address().equals(address));
  }

  /** Asks ZooKeeper itself. */
  public static List<ClusterMember> live(ZooKeeper session) throws IOException {
    return ZooKeeperClients.call(() -> session.getChildren(LIVE, false)).stream()
        .map(znode -> ClusterMember.parse(znode, Set.of(), Set.of()))
        .toList();
  }

  /** Costs nothing. Empty until ZooKeeper has been reached. */
  public ClusterMembers get() {
    return members;
  }

  /** Of version 0 until ZooKeeper has been reached. */
  VoterEnsemble ensemble() {
    return ensemble;
  }

  /** Calls the listener after each change, on the one thread that refreshes the view. */
  public void onChange(Consumer<ClusterMembers> listener) {
    listeners.add(listener);
  }

  /**
   * Asks a node to hand its data and duties to the others, or takes that back. The drain of a voter
   * drops connections, so this waits for a new one.
   */
  public void setDraining(String id, boolean draining) throws IOException {
    ZooKeeperClients.callRepeatable(
        RECONNECT_TIMEOUT,
        () -> {
          if (draining) {
            ZooKeeperClients.ensure(curator, DRAINING + "/" + id);
          } else {
            curator.delete().quietly().forPath(DRAINING + "/" + id);
          }
          return null;
        });
  }

  /** Begins a drain unless the check throws. It is given all that drain at that very moment. */
  public void drainIf(String id, Consumer<List<String>> check) throws IOException {
    ZooKeeperClients.ensure(curator, DRAINING);
    for (boolean begun = false; !begun; ) {
      Stat stat = new Stat();
      List<String> draining =
          ZooKeeperClients.call(() -> curator.getChildren().storingStatIn(stat).forPath(DRAINING));
      check.accept(draining);
      begun = draining.contains(id) || ZooKeeperClients.call(() -> drainAt(stat.getVersion(), id));
    }
  }

  private boolean drainAt(int version, String id) throws Exception {
    TransactionOp op = curator.transactionOp();
    try {
      curator
          .transaction()
          .forOperations(
              op.setData().withVersion(version).forPath(DRAINING, new byte[0]),
              op.create().forPath(DRAINING + "/" + id, new byte[0]));
      return true;
    } catch (KeeperException.BadVersionException | KeeperException.NodeExistsException e) {
      return false;
    }
  }

  /** Whether it is a member and does not drain, by ZooKeeper's word and not by this cache's. */
  public boolean isInService(String id) throws IOException {
    // In this order, since a member that is removed loses its flag last.
    return ZooKeeperClients.call(
        () ->
            curator.checkExists().forPath(DRAINING + "/" + id) == null
                && curator.getChildren().forPath(MEMBERS).stream()
                    .anyMatch(znode -> znode.startsWith(id + "@")));
  }

  /** Ends the membership of a node that has stayed away. See {@link LostNodes}. */
  public void giveUp(ClusterMember member) throws IOException {
    if (!isDrained(member.id())) {
      LostNodes.add(curator, member);
    }
    remove(member);
  }

  /** Records that a drain has ended, unless the node is no member any more. */
  public void markDrained(String id) throws IOException {
    ZooKeeperClients.call(
        () -> {
          try {
            return curator.setData().forPath(DRAINING + "/" + id, DRAINED.getBytes(UTF_8));
          } catch (KeeperException.NoNodeException e) {
            return null;
          }
        });
  }

  /** Whether its drain has ended, so that it may be stopped. */
  public boolean isDrained(String id) throws IOException {
    Stat flag = ZooKeeperClients.call(() -> curator.checkExists().forPath(DRAINING + "/" + id));
    return flag != null && flag.getDataLength() > 0;
  }

  /**
   * Forgets a node that is down. It joins again, as a new one, if it ever returns. One whose drain
   * has ended stays out of service, since its operator may wipe it at any time.
   */
  public void remove(ClusterMember member) throws IOException {
    String znode = MEMBERS + "/" + member.znode();
    ZooKeeperClients.call(() -> curator.delete().quietly().forPath(znode));
    if (!isDrained(member.id())) {
      setDraining(member.id(), false);
    }
  }

  private void refreshSoon() {
    if (!thread.isShutdown() && scheduled.compareAndSet(false, true)) {
      long spread =
          ThreadLocalRandom.current().nextLong(1 + SPREAD_MILLIS_PER_MEMBER * members.all().size());
      var unused = thread.schedule(this::refresh, DEBOUNCE_MILLIS + spread, MILLISECONDS);
    }
  }

  private void refresh() {
    scheduled.set(false);
    try {
      refreshNow();
    } catch (IOException e) {
      LOG.debug("Could not read the members", e);
      refreshSoon();
    }
  }

  /** For a caller without listeners, which must not take a failed read for an empty cluster. */
  public synchronized void refreshNow() throws IOException {
    ClusterMembers now = read();
    if (!now.equals(members)) {
      members = now;
      listeners.forEach(listener -> listener.accept(now));
    }
  }

  private ClusterMembers read() throws IOException {
    // First, since a call of Curator's waits a little for a connection, and fails soon without one.
    byte[] config =
        ZooKeeperClients.call(() -> curator.getConfig().usingWatcher(watcher).forEnsemble());
    Set<String> live = Set.copyOf(listing(LIVE));
    Set<String> draining = Set.copyOf(listing(DRAINING));
    Map<String, ClusterMember> all = new TreeMap<>();
    for (String znode : listing(MEMBERS)) {
      ClusterMember member = ClusterMember.parse(znode, live, draining);
      all.put(member.id(), member);
    }
    ensemble = VoterEnsemble.parse(new String(config, UTF_8));
    return new ClusterMembers(List.copyOf(all.values()), ensemble.voters());
  }

  private List<String> listing(String folder) throws IOException {
    FolderWatch watch =
        folders.computeIfAbsent(folder, absent -> new FolderWatch(folder, this::refreshSoon));
    ZooKeeper session = ZooKeeperClients.call(curator.getZookeeperClient()::getZooKeeper);
    try {
      return watch.children(session);
    } catch (IOException e) {
      if (!(e.getCause() instanceof KeeperException.NoNodeException)) {
        throw e;
      }
      ZooKeeperClients.ensure(curator, folder);
      return watch.children(session);
    }
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
