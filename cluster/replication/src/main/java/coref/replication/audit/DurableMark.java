package coref.replication.audit;

import com.google.common.primitives.Longs;
import coref.coordination.zookeeper.ThreeDisks;
import coref.coordination.zookeeper.ZooKeeperClients;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;

/**
 * A znode that names a transaction up to which all are on {@linkplain ThreeDisks three disks}. So a
 * reader can tell what will last while a voter is away, and cannot be asked. What it says stays
 * true whatever is lost, and it only grows.
 */
public record DurableMark(ZooKeeper session, String znode) {
  /** All that is older than the znode counts as durable, since version 0.1 has shown it. */
  void create() throws IOException {
    ZooKeeperClients.call(
        () -> {
          try {
            return session.multi(List.of(ZooKeeperClients.create(znode, new byte[0])));
          } catch (KeeperException.NodeExistsException anotherWasQuicker) {
            return null;
          }
        });
  }

  public long zxid() throws IOException {
    return read(new Stat());
  }

  private long read(Stat stat) throws IOException {
    byte[] zxid = ZooKeeperClients.call(() -> session.getData(znode, false, stat));
    return zxid.length == 0 ? stat.getCzxid() : Longs.fromByteArray(zxid);
  }

  /**
   * Returns once it has reached this committed transaction, and is on three disks itself.
   *
   * @param barrier that of the transaction, if it had one
   */
  public void raiseTo(long zxid, OptionalLong barrier, ThreeDisks disks) throws IOException {
    long durable = disks.await(session, barrier);
    if (durable < zxid) {
      throw ThreeDisks.lost();
    }

    OptionalLong raised = OptionalLong.empty();
    for (Stat stat = new Stat(); read(stat) < zxid; ) {
      raised = tryWrite(Op.setData(znode, Longs.toByteArray(durable), stat.getVersion()));
    }
    disks.await(session, raised);
    if (zxid() < zxid) {
      throw ThreeDisks.lost();
    }
  }

  /** Returns the barrier that went with the write, unless another write came first. */
  private OptionalLong tryWrite(Op write) throws IOException {
    return ZooKeeperClients.call(
        () -> {
          try {
            return ThreeDisks.barrierIn(session.multi(List.of(write, ThreeDisks.barrier())));
          } catch (KeeperException.BadVersionException anotherWasQuicker) {
            return OptionalLong.empty();
          }
        });
  }
}
