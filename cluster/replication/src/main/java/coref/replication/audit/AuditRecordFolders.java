package coref.replication.audit;

import static org.apache.zookeeper.CreateMode.EPHEMERAL;
import static org.apache.zookeeper.CreateMode.PERSISTENT_SEQUENTIAL;
import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;

import com.google.common.collect.Lists;
import coref.coordination.zookeeper.ThreeDisks;
import coref.coordination.zookeeper.ZooKeeperClients;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.UUID;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;

/**
 * Numbers the audit trail's records in ZooKeeper. Each is a sequential znode, but a parent's
 * counter stops at 2^31. So the records go on in a new folder before that, and a record's number is
 * its folder's followed by the 31 bits of the counter.
 *
 * <p>The version of the first folder's znode is the number of the current folder. Each append
 * checks it, so no folder gets a record once it has a successor. Only the last two folders hold
 * records.
 *
 * @param recordsPerFolder how many records a folder takes before the next is begun
 */
public record AuditRecordFolders(CuratorFramework curator, String first, long recordsPerFolder) {
  public static final long RECORDS_PER_FOLDER = 1L << 30;

  private static final int COUNTER_BITS = 31;

  /** The number of the first of some consecutive records, and the transaction that stored them. */
  public record Appended(long number, OptionalLong barrier) {}

  /**
   * Stores the records in one transaction with the other changes and a barrier. That is repeated if
   * the session loses its voter. It also creates a <em>witness</em>, a znode with a random name, so
   * that it can take effect only once.
   */
  public Appended append(List<byte[]> auditRecords, List<Op> together) throws IOException {
    ZooKeeper session = ZooKeeperClients.callRepeatable(curator.getZookeeperClient()::getZooKeeper);
    String witness = first + "-witness-" + UUID.randomUUID();
    try {
      return ZooKeeperClients.callRepeatable(
          () -> appendOnce(session, witness, auditRecords, together));
    } finally {
      session.delete(witness, -1, (code, path, context) -> {}, null);
    }
  }

  private Appended appendOnce(
      ZooKeeper session, String witness, List<byte[]> auditRecords, List<Op> together)
      throws IOException {
    while (true) {
      int folder = folderWithRoom(session);
      List<Op> ops = new ArrayList<>();
      ops.add(Op.check(first, folder));
      for (byte[] auditRecord : auditRecords) {
        ops.add(Op.create(path(folder) + "/", auditRecord, OPEN_ACL_UNSAFE, PERSISTENT_SEQUENTIAL));
      }
      ops.add(Op.create(witness, new byte[0], OPEN_ACL_UNSAFE, EPHEMERAL));
      ops.addAll(together);
      ops.add(ThreeDisks.barrier());
      List<OpResult> results;
      try {
        results = commitUnlessSuperseded(session, ops);
      } catch (IOException e) {
        Stat earlier =
            ZooKeeperClients.isRefusal(e)
                ? ZooKeeperClients.call(() -> session.exists(witness, false))
                : null;
        if (earlier == null) {
          throw e;
        }
        return appendedBy(earlier.getCzxid(), auditRecords.size());
      }
      if (!results.isEmpty()) {
        String znode = ((OpResult.CreateResult) results.get(1)).getPath();
        long number = number(folder, znode.substring(znode.lastIndexOf('/') + 1));
        return new Appended(number, ThreeDisks.barrierIn(results));
      }
    }
  }

  private Appended appendedBy(long zxid, int count) throws IOException {
    for (long number : Lists.reverse(numbers(0))) {
      Stat stat = ZooKeeperClients.call(() -> curator.checkExists().forPath(znode(number)));
      if (stat != null && stat.getCzxid() == zxid) {
        return new Appended(number - count + 1, OptionalLong.of(zxid));
      }
    }
    throw new IOException("the audit trail's entry was archived before it could be confirmed");
  }

  private int folderWithRoom(ZooKeeper session) throws IOException {
    int folder = stat(0).getVersion();
    Stat stat = stat(folder);
    // ZooKeeper reports creations plus deletions, in an int that overflows.
    long created = Integer.toUnsignedLong(stat.getCversion() + stat.getNumChildren()) / 2;
    if (created < recordsPerFolder || (folder > 0 && stat(folder - 1).getNumChildren() > 0)) {
      return folder;
    }
    var unused =
        commitUnlessSuperseded(
            session,
            List.of(
                Op.setData(first, new byte[0], folder),
                ZooKeeperClients.create(path(folder + 1), new byte[0])));
    return folder + 1;
  }

  /** Gives no results if the first operation finds that another folder has become current. */
  private static List<OpResult> commitUnlessSuperseded(ZooKeeper session, List<Op> ops)
      throws IOException {
    try {
      return ZooKeeperClients.call(() -> session.multi(ops));
    } catch (IOException e) {
      if (e.getCause() instanceof KeeperException refusal
          && refusal.getResults() != null
          && refusal.getResults().get(0) instanceof OpResult.ErrorResult error
          && error.getErr() == KeeperException.Code.BADVERSION.intValue()) {
        return List.of();
      }
      throw e;
    }
  }

  /** Of the records from this one on, in order. */
  public List<Long> numbers(long from) throws IOException {
    List<Long> numbers = new ArrayList<>();
    for (int folder : foldersInUse()) {
      ZooKeeperClients.call(() -> curator.getChildren().forPath(path(folder)))
          .forEach(name -> numbers.add(number(folder, name)));
    }
    return numbers.stream().filter(number -> number >= from).sorted().toList();
  }

  public int count() throws IOException {
    return statsInUse().stream().mapToInt(Stat::getNumChildren).sum();
  }

  /** The last transaction that this session has seen add or remove a record. */
  long lastZxid() throws IOException {
    return statsInUse().stream().mapToLong(Stat::getPzxid).max().orElseThrow();
  }

  public String znode(long number) {
    long counter = number & ((1L << COUNTER_BITS) - 1);
    return String.format(Locale.ROOT, "%s/%010d", path((int) (number >> COUNTER_BITS)), counter);
  }

  private static long number(int folder, String name) {
    return ((long) folder << COUNTER_BITS) + Long.parseLong(name);
  }

  private List<Integer> foldersInUse() throws IOException {
    int current = stat(0).getVersion();
    return current == 0 ? List.of(0) : List.of(current - 1, current);
  }

  private List<Stat> statsInUse() throws IOException {
    Stat root = stat(0);
    int current = root.getVersion();
    return current == 0 ? List.of(root) : List.of(stat(current - 1), stat(current));
  }

  private Stat stat(int folder) throws IOException {
    Stat stat = ZooKeeperClients.call(() -> curator.checkExists().forPath(path(folder)));
    if (stat == null) {
      throw ThreeDisks.lost();
    }
    return stat;
  }

  private String path(int folder) {
    return folder == 0 ? first : first + "-" + folder;
  }
}
