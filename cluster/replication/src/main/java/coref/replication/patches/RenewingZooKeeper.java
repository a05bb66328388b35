package coref.replication.patches;

import coref.config.NodeConfig;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.replication.bookkeeper.naming.LedgerZnodes;
import java.io.IOException;
import java.time.Duration;
import org.apache.bookkeeper.stats.NullStatsLogger;
import org.apache.bookkeeper.zookeeper.RetryPolicy;
import org.apache.bookkeeper.zookeeper.ZooKeeperClient;
import org.apache.bookkeeper.zookeeper.ZooKeeperWatcherBase;
import org.apache.zookeeper.AsyncCallback.Children2Callback;
import org.apache.zookeeper.AsyncCallback.DataCallback;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** BookKeeper's ZooKeeper client, with sessions that choose their voter as all of ours do. */
public final class RenewingZooKeeper extends ZooKeeperClient {
  private static final Logger LOG = LoggerFactory.getLogger(RenewingZooKeeper.class);
  public static final Duration NO_TIMEOUT = Duration.ofMillis(Long.MAX_VALUE);

  /** Each lasts a session's timeout. A process that starts on a busy core needs several. */
  private static final int FIRST_SESSION_WAITS = 5;

  private final NodeConfig node;
  private final ZooKeeperWatcherBase watchers;
  private final BookieListWatch bookies = new BookieListWatch();
  private volatile ZooKeeper session;
  private volatile boolean closed;

  /** A repeated request waits in the client for its session, so it loads no voter. */
  private record RetryUntilTimeout(Duration timeout) implements RetryPolicy {
    @Override
    public boolean allowRetry(int attempts, long elapsedMillis) {
      return elapsedMillis < timeout.toMillis();
    }

    @Override
    public long nextRetryWaitTime(int attempts, long elapsedMillis) {
      return 100;
    }
  }

  /** A request that loses its connection is retried until the timeout. */
  public RenewingZooKeeper(NodeConfig node, Duration timeout) throws IOException {
    this(node, timeout, ZooKeeperClients.servingVoter(node));
  }

  RenewingZooKeeper(NodeConfig node, Duration timeout, String firstVoter) throws IOException {
    this(
        node,
        timeout,
        firstVoter,
        new ZooKeeperWatcherBase(ZooKeeperClients.shortSessionMillis(node), false));
  }

  private RenewingZooKeeper(
      NodeConfig node, Duration timeout, String firstVoter, ZooKeeperWatcherBase watchers)
      throws IOException {
    super(
        firstVoter,
        ZooKeeperClients.shortSessionMillis(node),
        watchers,
        new RetryUntilTimeout(NO_TIMEOUT),
        new RetryUntilTimeout(timeout),
        NullStatsLogger.INSTANCE,
        /* retryExecThreadCount= */ 1,
        /* rate= */ 0,
        /* allowReadOnlyMode= */ false);
    this.node = node;
    this.watchers = watchers;
  }

  /**
   * Call it once. The superclass makes the first session in its own way, so that one is ended. It
   * knows a single voter, which may be gone for good. So this fails if that one does not answer,
   * however long other requests wait, and the caller has to begin again with another instance.
   */
  public void connect() throws KeeperException, InterruptedException {
    awaitFirstSession();
    watchers.process(new WatchedEvent(Event.EventType.None, Event.KeeperState.Expired, null));
    exists("/", false);
  }

  private void awaitFirstSession() throws KeeperException, InterruptedException {
    for (int waits = 1; ; waits++) {
      try {
        waitForConnection();
        return;
      } catch (KeeperException e) {
        if (waits == FIRST_SESSION_WAITS) {
          throw e;
        }
      }
    }
  }

  /** Whether requests go through a session that {@link #createZooKeeper} made. */
  public boolean usesOwnSession() {
    return session != null && session.getSessionId() == getSessionId();
  }

  /** Called again and again until one connects. The superclass would close none of the others. */
  @Override
  protected synchronized ZooKeeper createZooKeeper() throws IOException {
    if (session == null || !(closed || session.getState().isAlive())) {
      if (session != null) {
        LOG.warn("The session with ZooKeeper has expired. Opening another");
      }
      session = closed ? closedSession() : newSession();
    }
    return session;
  }

  /** After any other exception, the superclass ends the JVM. */
  private ZooKeeper newSession() throws IOException {
    try {
      return ZooKeeperClients.session(
          node, ZooKeeperClients.shortSessionMillis(node), watchers, voter -> true);
    } catch (RuntimeException e) {
      throw new IOException(e);
    }
  }

  /** The superclass insists on one, though the node's files may be gone by now. */
  private ZooKeeper closedSession() throws IOException {
    ZooKeeper unused = super.createZooKeeper();
    try {
      unused.close();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return unused;
  }

  /**
   * Every client would read and watch every bookie's registration, for addresses that we take from
   * its name. On 1,000 nodes that is three million watches. BookKeeper accepts an empty one.
   */
  @Override
  public void getData(String znode, Watcher watcher, DataCallback callback, Object context) {
    if (znode.startsWith(LedgerZnodes.BOOKIES + "/")) {
      callback.processResult(Code.OK.intValue(), znode, context, new byte[0], new Stat());
    } else {
      super.getData(znode, watcher, callback, context);
    }
  }

  @Override
  public void getChildren(
      String znode, Watcher watcher, Children2Callback callback, Object context) {
    if (watcher == null || !znode.startsWith(LedgerZnodes.BOOKIES)) {
      super.getChildren(znode, watcher, callback, context);
      return;
    }
    Children2Callback versioned = bookies.versioned(callback);
    var unused =
        bookies
            .list(session, znode, watcher)
            .whenComplete(
                (names, failure) -> {
                  if (failure == null) {
                    versioned.processResult(Code.OK.intValue(), znode, context, names, null);
                  } else {
                    // It is repeated until there is a session again.
                    super.getChildren(znode, watcher, versioned, context);
                  }
                });
  }

  /** Else the superclass would go on connecting after it was closed. */
  @Override
  public void waitForConnection() throws KeeperException, InterruptedException {
    if (!closed) {
      super.waitForConnection();
    }
  }

  @Override
  public synchronized void close() throws InterruptedException {
    closed = true;
    super.close();
    if (session != null) {
      session.close();
    }
  }
}
