package coref.replication.storage;

import coref.coordination.zookeeper.ZooKeeperClients;
import coref.replication.bookkeeper.naming.LedgerZnodes;
import coref.store.snapshot.EpochPointer.DeposedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;

/**
 * Reads and writes the epoch pointer's znodes, and the small ones beside it.
 *
 * @param leaderZnode present in the distributor, whose writes succeed only while that znode exists
 */
record PointerZnodes(
    CuratorFramework curator, EpochPointerReader latest, Optional<String> leaderZnode) {
  Optional<byte[]> read(String znode) throws IOException {
    return ZooKeeperClients.call(
        () -> {
          try {
            return Optional.of(curator.getData().forPath(znode));
          } catch (KeeperException.NoNodeException e) {
            return Optional.empty();
          }
        });
  }

  /** Makes the next read show all that was written before. */
  void sync() throws IOException {
    LedgerZnodes.sync(session());
  }

  void writeAsLeader(String znode, byte[] bytes) throws IOException, DeposedException {
    commitAsLeader(put(znode, bytes));
  }

  /** For a hint, which may be lost. */
  void write(String znode, byte[] bytes) throws IOException {
    List<Op> write = List.of(put(znode, bytes));
    ZooKeeper session = session();
    ZooKeeperClients.call(() -> session.multi(write));
  }

  /** For an operator's request, which is then acknowledged. */
  void writeDurably(String znode, byte[] bytes) throws IOException {
    try {
      latest.disks().commit(session(), put(znode, bytes));
    } catch (IOException e) {
      if (!(e.getCause() instanceof KeeperException.NodeExistsException)) {
        throw e;
      }
      latest.disks().commit(session(), Op.setData(znode, bytes, -1));
    }
  }

  /**
   * The same, unless the znode has other bytes than expected. One that does not exist has none. In
   * a distributor it fails once that is deposed.
   */
  boolean replaceDurably(String znode, byte[] expected, byte[] bytes) throws IOException {
    Stat seen = ZooKeeperClients.call(() -> curator.checkExists().forPath(znode));
    if (!Arrays.equals(expected, read(znode).orElse(new byte[0]))) {
      return false;
    }
    Op write =
        seen == null
            ? ZooKeeperClients.create(znode, bytes)
            : Op.setData(znode, bytes, seen.getVersion());
    Stream<Op> fence = leaderZnode.stream().map(leader -> Op.check(leader, -1));
    try {
      latest.disks().commit(session(), Stream.concat(fence, Stream.of(write)).toArray(Op[]::new));
      return true;
    } catch (IOException e) {
      if (e.getCause() instanceof KeeperException.NodeExistsException
          || e.getCause() instanceof KeeperException.BadVersionException) {
        return false;
      }
      throw e;
    }
  }

  private Op put(String znode, byte[] bytes) throws IOException {
    boolean exists = ZooKeeperClients.call(() -> curator.checkExists().forPath(znode)) != null;
    return exists ? Op.setData(znode, bytes, -1) : ZooKeeperClients.create(znode, bytes);
  }

  ZooKeeper session() throws IOException {
    return ZooKeeperClients.call(curator.getZookeeperClient()::getZooKeeper);
  }

  void commitAsLeader(Op... changes) throws IOException, DeposedException {
    String leader =
        leaderZnode.orElseThrow(() -> new DeposedException("this process does not lead"));
    List<Op> ops = new ArrayList<>(List.of(Op.check(leader, -1)));
    ops.addAll(List.of(changes));
    try {
      ZooKeeperClients.call(() -> curator.getZookeeperClient().getZooKeeper().multi(ops));
    } catch (IOException e) {
      if (e.getCause() instanceof KeeperException refusal
          && refusal.getResults() != null
          && refusal.getResults().get(0) instanceof OpResult.ErrorResult check
          && check.getErr() == KeeperException.Code.NONODE.intValue()) {
        throw new DeposedException("the leader's znode %s is gone".formatted(leader));
      }
      throw e;
    }
  }
}
