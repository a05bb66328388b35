package coref.replication.replicas.store;

import coref.config.NodeConfig;
import coref.coordination.zookeeper.ThreeDisks;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.replication.bookkeeper.LedgerClient;
import coref.replication.bookkeeper.naming.LedgerIds;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooKeeper;

/**
 * Gives out ids that no other file has had, so that a late order to delete one cannot hit another.
 * An id is an epoch, as in {@link LedgerIds}, and a number of 34 bits. A process takes a block of
 * those numbers at a time from a counter in ZooKeeper, which wraps after a million blocks: far more
 * than one epoch uses. Thread-safe.
 */
final class BlobIdAllocator {
  private static final String COUNTER = PlanZnode.ROOT + "/ids";
  private static final int BLOCK = 1 << 14;

  private final NodeConfig node;
  private final Callable<LedgerClient> ledgers;
  private long next;
  private long end;

  BlobIdAllocator(NodeConfig node, Callable<LedgerClient> ledgers) {
    this.node = node;
    this.ledgers = ledgers;
  }

  synchronized long next(long epoch) throws IOException {
    if (next == end) {
      long first = Integer.toUnsignedLong(ZooKeeperClients.call(this::raiseCounter)) * BLOCK;
      // So that ids are unlikely to repeat even if all of ZooKeeper's disks go back in time.
      next = first + ThreadLocalRandom.current().nextInt(BLOCK / 2);
      end = first + BLOCK;
    }
    return LedgerIds.blob(epoch, next++);
  }

  private int raiseCounter() throws Exception {
    ZooKeeper session = ledgers.call().zooKeeper();
    LedgerClient.createIfAbsent(session, COUNTER, new byte[0]);
    OpResult raised =
        new ThreeDisks(node).commit(session, Op.setData(COUNTER, new byte[0], -1), COUNTER + "-");
    return ((OpResult.SetDataResult) raised).getStat().getVersion();
  }
}
