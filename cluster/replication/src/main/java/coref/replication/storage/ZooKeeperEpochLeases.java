package coref.replication.storage;

import com.google.common.primitives.Longs;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.replication.bookkeeper.naming.LedgerZnodes;
import coref.store.snapshot.EpochLeases;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.data.Stat;

/**
 * Each lease is a znode that is named after its epoch, and holds its idle time. However many
 * gateways renew it, it is written about twice in each round of the collector.
 *
 * <p>A new lease raises the version of their folder, and so fails a retirement that has missed it.
 */
record ZooKeeperEpochLeases(CuratorFramework curator) implements EpochLeases {
  private static final String LEASES = "/coref/leases";

  /** The epochs that have a lease, and a check that fails once there is a further one. */
  record Listing(List<Long> epochs, Op isComplete) {}

  @Override
  public boolean renew(long epoch) throws IOException {
    return ZooKeeperClients.call(
        () -> {
          LedgerZnodes.sync(curator.getZookeeperClient().getZooKeeper());
          renew(LEASES + "/" + epoch);
          return EpochPointerState.fromBytes(curator.getData().forPath(EpochPointerState.ZNODE))
              .retains(epoch);
        });
  }

  private void renew(String znode) throws Exception {
    try {
      if (Longs.fromByteArray(curator.getData().forPath(znode)) != RENEWED) {
        curator.setData().forPath(znode, Longs.toByteArray(RENEWED));
      }
    } catch (KeeperException.NoNodeException absent) {
      take(znode);
    }
  }

  private void take(String znode) throws Exception {
    ensureFolder();
    Op create = ZooKeeperClients.create(znode, Longs.toByteArray(RENEWED));
    Op raiseVersion = Op.setData(LEASES, new byte[0], -1);
    try {
      curator.getZookeeperClient().getZooKeeper().multi(List.of(create, raiseVersion));
    } catch (KeeperException.NodeExistsException anotherWasQuicker) {
      // Its lease does as well.
    }
  }

  private void ensureFolder() throws IOException {
    if (ZooKeeperClients.call(() -> curator.checkExists().forPath(LEASES)) == null) {
      ZooKeeperClients.ensure(curator, LEASES);
    }
  }

  Listing list() throws IOException {
    ensureFolder();
    Stat folder = new Stat();
    List<String> names =
        ZooKeeperClients.call(() -> curator.getChildren().storingStatIn(folder).forPath(LEASES));
    return new Listing(
        names.stream().map(Long::valueOf).toList(), Op.check(LEASES, folder.getVersion()));
  }

  @Override
  public Set<Long> age(long elapsedNanos, long limitNanos) throws IOException {
    return ZooKeeperClients.call(
        () -> {
          Set<Long> epochs = new HashSet<>();
          for (long epoch : list().epochs) {
            if (age(LEASES + "/" + epoch, elapsedNanos, limitNanos)) {
              epochs.add(epoch);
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
