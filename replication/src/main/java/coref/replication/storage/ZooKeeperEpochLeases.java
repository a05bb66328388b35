package coref.replication.storage;

import com.google.common.primitives.Longs;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.store.snapshot.EpochLeases;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.data.Stat;

/**
 * Each lease is a znode that is named after its epoch, and holds its idle time. However many
 * gateways renew it, it is written about twice in each round of the collector.
 */
record ZooKeeperEpochLeases(CuratorFramework curator) implements EpochLeases {
  private static final String LEASES = "/coref/leases";

  @Override
  public void renew(long epoch) throws IOException {
    String znode = LEASES + "/" + epoch;
    ZooKeeperClients.call(
        () -> {
          try {
            if (Longs.fromByteArray(curator.getData().forPath(znode)) != RENEWED) {
              curator.setData().forPath(znode, Longs.toByteArray(RENEWED));
            }
          } catch (KeeperException.NoNodeException absent) {
            curator
                .create()
                .orSetData()
                .creatingParentsIfNeeded()
                .forPath(znode, Longs.toByteArray(RENEWED));
          }
          return null;
        });
  }

  @Override
  public Set<Long> age(long elapsedNanos, long limitNanos) throws IOException {
    return ZooKeeperClients.call(
        () -> {
          Set<Long> epochs = new HashSet<>();
          if (curator.checkExists().forPath(LEASES) != null) {
            for (String name : curator.getChildren().forPath(LEASES)) {
              if (age(LEASES + "/" + name, elapsedNanos, limitNanos)) {
                epochs.add(Long.valueOf(name));
              }
            }
          }
          return epochs;
        });
  }

  /** Returns whether the lease still stands. */
  private boolean age(String znode, long elapsedNanos, long limitNanos) throws Exception {
    Stat stat = new Stat();
    long before = Longs.fromByteArray(curator.getData().storingStatIn(stat).forPath(znode));
    long idle = EpochLeases.idleAfter(before, elapsedNanos);
    try {
      if (idle > limitNanos) {
        curator.delete().withVersion(stat.getVersion()).forPath(znode);
        return false;
      }
      curator.setData().withVersion(stat.getVersion()).forPath(znode, Longs.toByteArray(idle));
      return true;
    } catch (KeeperException.BadVersionException renewedMeanwhile) {
      return true;
    }
  }
}
