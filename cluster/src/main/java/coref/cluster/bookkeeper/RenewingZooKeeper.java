package coref.cluster.bookkeeper;

import coref.cluster.node.NodeConfig;
import coref.cluster.zookeeper.ZooKeepers;
import java.io.IOException;
import org.apache.bookkeeper.stats.NullStatsLogger;
import org.apache.bookkeeper.zookeeper.BoundExponentialBackoffRetryPolicy;
import org.apache.bookkeeper.zookeeper.ZooKeeperClient;
import org.apache.bookkeeper.zookeeper.ZooKeeperWatcherBase;
import org.apache.zookeeper.ZooKeeper;

/** BookKeeper's ZooKeeper client, except that each new session looks the voters up again. */
final class RenewingZooKeeper extends ZooKeeperClient {
  private static final int SESSION_MILLIS = ZooKeepers.SHORT_SESSION_MILLIS;

  private final NodeConfig node;
  private final ZooKeeperWatcherBase watchers;

  RenewingZooKeeper(NodeConfig node, int retries) throws IOException {
    this(node, retries, new ZooKeeperWatcherBase(SESSION_MILLIS, false));
  }

  private RenewingZooKeeper(NodeConfig node, int retries, ZooKeeperWatcherBase watchers)
      throws IOException {
    super(
        ZooKeepers.connectString(node),
        SESSION_MILLIS,
        watchers,
        new BoundExponentialBackoffRetryPolicy(100, 500, Integer.MAX_VALUE),
        new BoundExponentialBackoffRetryPolicy(100, 500, retries),
        NullStatsLogger.INSTANCE,
        /* retryExecThreadCount= */ 1,
        /* rate= */ 0,
        /* allowReadOnlyMode= */ false);
    this.node = node;
    this.watchers = watchers;
  }

  @Override
  protected ZooKeeper createZooKeeper() throws IOException {
    return new ZooKeeper(ZooKeepers.connectString(node), SESSION_MILLIS, watchers);
  }
}
