package coref.replication.audit;

import coref.coordination.zookeeper.ThreeDisks;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.store.AccessStore.AuditRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The records of the audit trail that are still in ZooKeeper, each a znode of the {@link
 * AuditRecordFolders}.
 *
 * <p>With three voters a record can be committed on two disks, and be lost with them. So only those
 * up to a {@link DurableMark} are shown or archived, and none is confirmed before that.
 */
public final class RecentAuditRecords {
  private static final Logger LOG = LoggerFactory.getLogger(RecentAuditRecords.class);

  public static final String RECORDS = "/coref/audit/records";

  private static final String DURABLE = "/coref/audit/durable";

  static final int RECORDS_PER_REQUEST = 128;

  private final CuratorFramework curator;
  private final ThreeDisks disks;
  private final AuditRecordFolders folders;

  public RecentAuditRecords(CuratorFramework curator, ThreeDisks disks) {
    this.curator = curator;
    this.disks = disks;
    this.folders = new AuditRecordFolders(curator, RECORDS, AuditRecordFolders.RECORDS_PER_FOLDER);
  }

  public int count() throws IOException {
    return hasMark() ? folders.count() : 0;
  }

  /** Stores the records in one transaction with the other changes. They are not yet durable. */
  public AuditRecordFolders.Appended append(List<byte[]> auditRecords, List<Op> together)
      throws IOException {
    ZooKeeperClients.callRepeatable(
        () -> {
          createParents();
          return null;
        });
    return folders.append(auditRecords, together);
  }

  /** The transaction brings this session's voter up to date. */
  public void catchUp() throws IOException {
    createParents();
    commit(List.of(Op.check(RECORDS, -1)));
  }

  /** Raises the mark above the records that this session has seen. */
  public void markDurable() throws IOException {
    mark().raiseTo(folders.lastZxid(), OptionalLong.empty(), disks);
  }

  public boolean hasMark() throws IOException {
    return ZooKeeperClients.call(() -> curator.checkExists().forPath(DURABLE)) != null;
  }

  public DurableMark mark() throws IOException {
    return new DurableMark(session(), DURABLE);
  }

  /** For records whose writers have given up or died. Without three disks, they stay hidden. */
  public void markAbandoned() throws IOException {
    List<Long> numbers = folders.numbers(0);
    if (!numbers.isEmpty() && !isDurable(numbers.get(numbers.size() - 1), mark().zxid())) {
      try {
        markDurable();
      } catch (IOException e) {
        LOG.debug("The newest records of the audit trail cannot be shown yet: {}", e.toString());
      }
    }
  }

  /** Of the records in ZooKeeper, those that will last. */
  public List<Long> durableNumbers(long from) throws IOException {
    long mark = mark().zxid();
    List<Long> numbers = folders.numbers(from);
    int end = numbers.size();
    while (end > 0 && !isDurable(numbers.get(end - 1), mark)) {
      end--;
    }
    return numbers.subList(0, end);
  }

  private boolean isDurable(long number, long mark) throws IOException {
    Stat stat = ZooKeeperClients.call(() -> curator.checkExists().forPath(folders.znode(number)));
    return stat != null && stat.getCzxid() <= mark;
  }

  /** As many of the records as fill an archive, leaving out those whose znodes are gone. */
  public List<AuditRecord> read(List<Long> numbers) throws IOException {
    List<AuditRecord> records = new ArrayList<>();
    for (int at = 0;
        at < numbers.size() && !AuditArchives.fillArchive(records);
        at += RECORDS_PER_REQUEST) {
      List<Long> some = numbers.subList(at, Math.min(numbers.size(), at + RECORDS_PER_REQUEST));
      List<Op> reads = some.stream().map(number -> Op.getData(folders.znode(number))).toList();
      List<OpResult> results = ZooKeeperClients.readAll(session(), reads, RECORDS_PER_REQUEST);
      for (int i = 0; i < some.size(); i++) {
        if (results.get(i) instanceof OpResult.GetDataResult found) {
          records.add(new AuditRecord(some.get(i), found.getData()));
        }
      }
    }
    return records;
  }

  /** Each time, since they can be lost with two disks too. */
  void createParents() throws IOException {
    if (!hasMark()) {
      ZooKeeperClients.ensure(curator, RECORDS);
      ZooKeeperClients.ensure(curator, AuditArchives.ARCHIVES);
      ZooKeeperClients.ensure(curator, ThreeDisks.BARRIER);
      mark().create();
    }
  }

  /** It fails if one of them is archived or emptied meanwhile, and can then be called again. */
  public void dropPiecesBefore(long end) throws IOException {
    for (long number : folders.numbers(0)) {
      for (AuditRecord stored : read(List.of(number))) {
        AuditRecord left = stored.withoutPieceBefore(end);
        if (!left.equals(stored)) {
          commit(List.of(Op.setData(folders.znode(number), left.bytes(), 0)));
        }
      }
    }
  }

  /** It fails for a piece that has been emptied since it was read. */
  Op deletionOf(AuditRecord archived) {
    return Op.delete(folders.znode(archived.number()), archived.piece().isPresent() ? 0 : -1);
  }

  void commitDurably(Op change) throws IOException {
    disks.commit(session(), change);
  }

  List<OpResult> commit(List<Op> ops) throws IOException {
    return ZooKeeperClients.call(() -> session().multi(ops));
  }

  ZooKeeper session() throws IOException {
    return ZooKeeperClients.call(curator.getZookeeperClient()::getZooKeeper);
  }
}
