package coref.replication.storage;

import static coref.coordination.zookeeper.ZooKeeperClients.callRepeatable;

import com.google.common.collect.Iterables;
import coref.coordination.register.RegisterValue;
import coref.coordination.zookeeper.ThreeDisks;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.replication.audit.AuditArchives;
import coref.replication.audit.AuditRecordFolders;
import coref.replication.audit.RecentAuditRecords;
import coref.store.AccessStore;
import coref.store.BlobStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;

/**
 * The table of users is one {@link ChunkedZnode}, which changes in one transaction with its record
 * in the audit trail, and the watchlists are another. The trail consists of the {@link
 * AuditArchives}, followed by the {@link RecentAuditRecords}.
 */
final class ClusterAccessStore implements AccessStore {

  static final String USERS = "/coref/users";
  private static final String WATCHLISTS = "/coref/watchlists";

  /** For so long after an append, the next need not first ask whether three disks take writes. */
  private static final Duration CONFIRMED_FOR = Duration.ofMillis(100);

  private final CuratorFramework curator;
  private final EpochPointerReader latest;
  private final RecentAuditRecords recent;
  private final AuditArchives archives;
  private final AtomicLong confirmedUntil = new AtomicLong(System.nanoTime());
  private volatile UsersRead lastRead =
      new UsersRead(RegisterValue.EMPTY, ChunkedZnode.absent(USERS));
  private volatile ChunkedZnode lastWatchlists = ChunkedZnode.absent(WATCHLISTS);

  private record UsersRead(RegisterValue from, ChunkedZnode table) {}

  ClusterAccessStore(CuratorFramework curator, EpochPointerReader latest, BlobStore blobs) {
    this.curator = curator;
    this.latest = latest;
    this.recent = new RecentAuditRecords(curator, latest.disks());
    this.archives = new AuditArchives(curator, recent, blobs);
  }

  @Override
  public boolean isShared() {
    return true;
  }

  @Override
  public Versioned readUsers() throws IOException {
    return readNewest().document();
  }

  @Override
  public CompletableFuture<Versioned> readUsersAsync() {
    return latest.readRegistersAsync().thenApply(value -> usersIn(value).document());
  }

  @Override
  public Versioned readDurableUsers() throws IOException {
    while (true) {
      recent.catchUp();
      long mark = recent.mark().zxid();
      Stat seen = ZooKeeperClients.call(() -> curator.checkExists().forPath(USERS));
      announceUsers();
      ChunkedZnode read = readNewest();
      // A version that is under the mark cannot be lost, so no other table gets its number.
      boolean marked =
          seen != null && seen.getMzxid() <= mark && seen.getVersion() == read.document().version();
      try {
        if (read.exists() && !marked) {
          latest.disks().commit(session(), read.check());
          recent.markDurable(); // So that it can be shown when another voter is down.
        }
        return read.document();
      } catch (IOException e) {
        if (!ZooKeeperClients.isRefusal(e)) {
          throw e;
        }
      }
    }
  }

  @Override
  public void makeUsersDurable() throws IOException {
    Stat users = ZooKeeperClients.call(() -> curator.checkExists().forPath(USERS));
    if (users != null && recent.hasMark() && users.getMzxid() > recent.mark().zxid()) {
      recent.markDurable();
    }
  }

  private ChunkedZnode readNewest() throws IOException {
    return usersIn(latest.readRegisters());
  }

  private ChunkedZnode usersIn(RegisterValue value) {
    UsersRead read = lastRead;
    if (!read.from.equals(value)) {
      read = new UsersRead(value, ChunkedZnode.in(value, USERS));
      lastRead = read;
    }
    return read.table;
  }

  /**
   * Puts in force the change of users that this session has seen, if its writer has died or is late
   * in announcing it.
   */
  private void announceUsers() throws IOException {
    Optional<byte[]> seen = new PointerZnodes(curator, latest, Optional.empty()).read(USERS);
    if (!Arrays.equals(seen.orElse(null), latest.readRegisters().part(USERS).orElse(null))) {
      latest.announce();
    }
  }

  @Override
  public boolean replaceUsers(Versioned expected, byte[] users, byte[] auditRecord)
      throws IOException {
    ChunkedZnode base = lastRead.table;
    if (!base.document().isSameAs(expected)) {
      base = readNewest();
    }
    if (!base.document().isSameAs(expected)) {
      return false;
    }
    try {
      append(List.of(auditRecord), base.replaceBy(users), /* changesUsers= */ true);
      return true;
    } catch (IOException e) {
      if (ZooKeeperClients.isRefusal(e)) {
        latest.announce(); // So that the caller finds the change that came first.
        return false;
      }
      throw e;
    }
  }

  @Override
  public Versioned readWatchlists() throws IOException {
    recent.catchUp();
    return rereadWatchlists(new Stat()).document();
  }

  @Override
  public Versioned readDurableWatchlists() throws IOException {
    while (true) {
      recent.catchUp();
      Stat stat = new Stat();
      long mark = recent.mark().zxid();
      ChunkedZnode read = rereadWatchlists(stat);
      if (!read.exists() || stat.getMzxid() <= mark) {
        return read.document();
      }
      recent.markDurable();
    }
  }

  private ChunkedZnode rereadWatchlists(Stat stat) throws IOException {
    ChunkedZnode read = lastWatchlists.reread(session(), stat);
    lastWatchlists = read;
    return read;
  }

  @Override
  public boolean replaceWatchlists(Versioned expected, byte[] watchlists, byte[] auditRecord)
      throws IOException {
    ChunkedZnode base = rereadWatchlists(new Stat());
    if (!base.document().isSameAs(expected)) {
      return false;
    }
    try {
      appendChecked(List.of(auditRecord), base.replaceBy(watchlists));
      return true;
    } catch (IOException e) {
      if (ZooKeeperClients.isRefusal(e)) {
        return false;
      }
      throw e;
    }
  }

  @Override
  public void appendAudit(byte[] auditRecord) throws IOException {
    appendAllToAudit(List.of(auditRecord));
  }

  @Override
  public void appendAllToAudit(List<byte[]> auditRecords) throws IOException {
    appendChecked(auditRecords, List.of());
  }

  /** A change of users passes no such check, since a revocation must work whatever else fails. */
  private void appendChecked(List<byte[]> auditRecords, List<Op> together) throws IOException {
    if (callRepeatable(recent::count) >= AuditArchives.MAX_ZNODES) {
      archives.startArchiving();
      throw new IOException(
          "The audit trail takes no more entries until its old ones are moved to a file, which"
              + " needs three bookies that can write");
    }
    if (System.nanoTime() - confirmedUntil.getAndSet(System.nanoTime()) >= 0) {
      callRepeatable(
          () -> latest.disks().await(session())); // Or else each retry would leave another copy.
    }
    append(auditRecords, together, /* changesUsers= */ false);
    confirmedUntil.set(System.nanoTime() + CONFIRMED_FOR.toNanos());
  }

  @Override
  public void awaitDurable() throws IOException {
    recent.catchUp();
    recent.markDurable();
    announceUsers();
  }

  private void append(List<byte[]> auditRecords, List<Op> together, boolean changesUsers)
      throws IOException {
    AuditRecordFolders.Appended appended = recent.append(auditRecords, together);
    long last = appended.number() + auditRecords.size() - 1;
    if (changesUsers) {
      latest.announce(); // A revocation holds even while it cannot be confirmed.
    }
    archives.afterAppend(last, auditRecords.size());

    // One transaction has made them all, so the last stands for the others.
    byte[] expected = Iterables.getLast(auditRecords);
    List<AuditRecord> found =
        callRepeatable(
            () -> {
              recent
                  .mark()
                  .raiseTo(appended.barrier().orElseThrow(), appended.barrier(), latest.disks());
              return recent.read(List.of(last));
            });
    if ((found.isEmpty() ? readAudit(last) : found)
        .stream().noneMatch(it -> it.number() == last && Arrays.equals(it.bytes(), expected))) {
      throw ThreeDisks.lost();
    }
  }

  @Override
  public List<AuditRecord> readAudit(long from) throws IOException {
    recent.catchUp();
    if (archives.numbers(from).isEmpty()) {
      recent.markAbandoned();
    }
    // Archives are listed last, so a record that is moved meanwhile is found in one of them.
    List<AuditRecord> newest = recent.read(recent.durableNumbers(from));
    List<Long> archived = archives.numbers(from);
    announceUsers(); // Whoever sees the record of a change takes that for being in force.
    if (archived.isEmpty()) {
      return newest;
    }
    return archives.read(archived.get(0)).stream().filter(it -> it.number() >= from).toList();
  }

  @Override
  public long auditEnd() throws IOException {
    recent.catchUp();
    List<Long> numbers = new ArrayList<>(recent.durableNumbers(0));
    numbers.addAll(archives.numbers(0));
    return numbers.stream().mapToLong(number -> number + 1).max().orElse(0);
  }

  /** Archives come last, so a record that is moved meanwhile is found in one of them. */
  @Override
  public void dropPiecesBefore(long end) throws IOException {
    recent.catchUp();
    recent.dropPiecesBefore(end);
    archives.dropPiecesBefore(end);
  }

  @Override
  public List<Long> archives() throws IOException {
    return archives.blobIds();
  }

  @Override
  public void salvageArchive(long blob, List<String> goneNodes) throws IOException {
    archives.salvage(blob, goneNodes);
  }

  /** Moves the oldest records to an archive now, if they fill one. */
  boolean archive() throws IOException {
    return archives.archive();
  }

  private ZooKeeper session() throws IOException {
    return ZooKeeperClients.call(curator.getZookeeperClient()::getZooKeeper);
  }
}
