package coref.replication.storage;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import coref.coordination.register.RegisterValue;
import coref.coordination.zookeeper.ThreeDisks;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.store.AccessStore;
import coref.store.BlobStore;
import coref.store.ThreadPools;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The table of users is one {@link ChunkedZnode}, and each new record of the audit trail is a znode
 * of the {@link AuditRecordFolders}. ZooKeeper keeps its tree in memory, so old records are moved
 * to archives: blobs that are never collected. One transaction names an archive and deletes its
 * records' znodes.
 *
 * <p>With three voters a record can be committed on two disks, and be lost with them. So only those
 * up to a {@link DurableMark} are shown or archived, and none is confirmed before that.
 */
final class ClusterAccessStore implements AccessStore {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterAccessStore.class);

  static final String USERS = "/coref/users";
  static final String RECORDS = "/coref/audit/records";

  /** Each child is named by the number of an archive's last record, and holds its blob's id. */
  private static final String ARCHIVES = "/coref/audit/archives";

  private static final String DURABLE = "/coref/audit/durable";

  private static final int ARCHIVE_BYTES = 2 << 20;
  private static final int ARCHIVE_RECORDS = 4096;

  /** Whoever appends a multiple of this number sees whether an archive can be filled. */
  private static final int ARCHIVE_CHECK_INTERVAL = 256;

  private static final Duration ARCHIVE_RETRY_DELAY = Duration.ofSeconds(10);

  /** While no archive can be written, logged searches must not fill the voters' heaps. */
  static final int MAX_ZNODES = ARCHIVE_RECORDS + 4 * ARCHIVE_CHECK_INTERVAL;

  private static final int RECORDS_PER_REQUEST = 128;

  /** For so long after an append, the next need not first ask whether three disks take writes. */
  private static final Duration CONFIRMED_FOR = Duration.ofMillis(100);

  private final CuratorFramework curator;
  private final EpochPointerReader latest;
  private final BlobStore blobs;
  private final AuditRecordFolders folders;
  private final AtomicBoolean archiving = new AtomicBoolean();
  private final AtomicLong confirmedUntil = new AtomicLong(System.nanoTime());
  private volatile UsersRead lastRead =
      new UsersRead(RegisterValue.EMPTY, ChunkedZnode.absent(USERS));

  private record UsersRead(RegisterValue from, ChunkedZnode table) {}

  ClusterAccessStore(CuratorFramework curator, EpochPointerReader latest, BlobStore blobs) {
    this.folders = new AuditRecordFolders(curator, RECORDS, AuditRecordFolders.RECORDS_PER_FOLDER);
    this.curator = curator;
    this.latest = latest;
    this.blobs = blobs;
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
  public Versioned readDurableUsers() throws IOException {
    while (true) {
      catchUp();
      long mark = mark().zxid();
      Stat seen = ZooKeeperClients.call(() -> curator.checkExists().forPath(USERS));
      announceUsers();
      ChunkedZnode read = readNewest();
      // A version that is under the mark cannot be lost, so no other table gets its number.
      boolean marked =
          seen != null && seen.getMzxid() <= mark && seen.getVersion() == read.document().version();
      try {
        if (read.exists() && !marked) {
          latest.disks().commit(session(), read.check());
          markDurable(); // So that it can be shown when another voter is down.
        }
        return read.document();
      } catch (IOException e) {
        if (!isRefusal(e)) {
          throw e;
        }
      }
    }
  }

  @Override
  public void makeUsersDurable() throws IOException {
    Stat users = ZooKeeperClients.call(() -> curator.checkExists().forPath(USERS));
    if (users != null && hasMark() && users.getMzxid() > mark().zxid()) {
      markDurable();
    }
  }

  private ChunkedZnode readNewest() throws IOException {
    RegisterValue value = latest.readRegisters();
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
      append(List.of(auditRecord), base.replaceBy(users).toArray(Op[]::new));
      return true;
    } catch (IOException e) {
      if (isRefusal(e)) {
        latest.announce(); // So that the caller finds the change that came first.
        return false;
      }
      throw e;
    }
  }

  @Override
  public void appendAudit(byte[] auditRecord) throws IOException {
    appendAllToAudit(List.of(auditRecord));
  }

  /** A change of users passes no such check, since a revocation must work whatever else fails. */
  @Override
  public void appendAllToAudit(List<byte[]> auditRecords) throws IOException {
    if (hasMark() && folders.count() >= MAX_ZNODES) {
      startArchiving();
      throw new IOException(
          "The audit trail takes no more entries until its old ones are moved to a file, which"
              + " needs three bookies that can write");
    }
    if (System.nanoTime() - confirmedUntil.getAndSet(System.nanoTime()) >= 0) {
      latest.disks().await(session()); // Or else each retry would leave another copy.
    }
    append(auditRecords);
    confirmedUntil.set(System.nanoTime() + CONFIRMED_FOR.toNanos());
  }

  @Override
  public void awaitDurable() throws IOException {
    catchUp();
    markDurable();
    announceUsers();
  }

  /** Raises the mark above the records that this session has seen. */
  private void markDurable() throws IOException {
    mark().raiseTo(folders.lastZxid(), OptionalLong.empty(), latest.disks());
  }

  private boolean hasMark() throws IOException {
    return ZooKeeperClients.call(() -> curator.checkExists().forPath(DURABLE)) != null;
  }

  private DurableMark mark() throws IOException {
    return new DurableMark(session(), DURABLE);
  }

  private void append(List<byte[]> auditRecords, Op... together) throws IOException {
    createParents();
    AuditRecordFolders.Appended appended = folders.append(auditRecords, List.of(together));
    long last = appended.number() + auditRecords.size() - 1;
    if (together.length > 0) {
      latest.announce(); // A revocation holds even while it cannot be confirmed.
    }
    if (last % ARCHIVE_CHECK_INTERVAL < auditRecords.size()) {
      startArchiving();
    }

    mark().raiseTo(appended.barrier().orElseThrow(), appended.barrier(), latest.disks());
    // One transaction has made them all, so the last stands for the others.
    byte[] expected = Iterables.getLast(auditRecords);
    List<AuditRecord> found = readZnodes(List.of(last));
    if ((found.isEmpty() ? readAudit(last) : found)
        .stream().noneMatch(it -> it.number() == last && Arrays.equals(it.bytes(), expected))) {
      throw ThreeDisks.lost();
    }
  }

  private void startArchiving() {
    if (archiving.compareAndSet(false, true)) {
      ThreadPools.background("audit-archiver").newThread(this::archiveQuietly).start();
    }
  }

  /** Each time, since they can be lost with two disks too. */
  private void createParents() throws IOException {
    if (!hasMark()) {
      ZooKeeperClients.ensure(curator, RECORDS);
      ZooKeeperClients.ensure(curator, ARCHIVES);
      ZooKeeperClients.ensure(curator, ThreeDisks.BARRIER);
      mark().create();
    }
  }

  /** The transaction brings this session's voter up to date. */
  private void catchUp() throws IOException {
    createParents();
    commit(List.of(Op.check(RECORDS, -1)));
  }

  @Override
  public List<AuditRecord> readAudit(long from) throws IOException {
    catchUp();
    if (archiveNumbers(from).isEmpty()) {
      markAbandoned();
    }
    // Archives are listed last, so a record that is moved meanwhile is found in one of them.
    List<AuditRecord> recent = readZnodes(durableNumbers(from));
    List<Long> archives = archiveNumbers(from);
    announceUsers(); // Whoever sees the record of a change takes that for being in force.
    if (archives.isEmpty()) {
      return recent;
    }
    return readArchive(archives.get(0)).stream().filter(it -> it.number() >= from).toList();
  }

  /** For records whose writers have given up or died. Without three disks, they stay hidden. */
  private void markAbandoned() throws IOException {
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
  private List<Long> durableNumbers(long from) throws IOException {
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

  @Override
  public long auditEnd() throws IOException {
    catchUp();
    List<Long> numbers = new ArrayList<>(durableNumbers(0));
    numbers.addAll(archiveNumbers(0));
    return numbers.stream().mapToLong(number -> number + 1).max().orElse(0);
  }

  /** As many of the records as fill an archive, leaving out those whose znodes are gone. */
  private List<AuditRecord> readZnodes(List<Long> numbers) throws IOException {
    List<AuditRecord> records = new ArrayList<>();
    for (int at = 0; at < numbers.size() && !fillArchive(records); at += RECORDS_PER_REQUEST) {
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

  private static boolean fillArchive(List<AuditRecord> records) {
    return records.size() >= ARCHIVE_RECORDS
        || records.stream().mapToLong(it -> it.bytes().length).sum() >= ARCHIVE_BYTES;
  }

  private List<AuditRecord> readArchive(long last) throws IOException {
    byte[] blobId = ZooKeeperClients.call(() -> curator.getData().forPath(archiveZnode(last)));
    ByteReader in;
    try {
      in = new ByteReader(blobs.read(Longs.fromByteArray(blobId)));
    } catch (IOException e) {
      throw new IOException(
          "Part of the audit trail cannot be read (%s). The part after it begins at the cursor %d"
              .formatted(e.getMessage(), last + 1),
          e);
    }
    List<AuditRecord> records = new ArrayList<>();
    while (in.hasMore()) {
      records.add(new AuditRecord(in.varint(), in.bytes()));
    }
    return records;
  }

  @Override
  public List<Long> archives() throws IOException {
    return List.copyOf(archivesByBlob().keySet());
  }

  /** To the number of each one's last record. */
  private Map<Long, Long> archivesByBlob() throws IOException {
    createParents();
    List<Long> numbers = archiveNumbers(0);
    List<Op> reads = numbers.stream().map(last -> Op.getData(archiveZnode(last))).toList();
    List<OpResult> results = ZooKeeperClients.readAll(session(), reads, RECORDS_PER_REQUEST);
    Map<Long, Long> archives = new TreeMap<>();
    for (int i = 0; i < numbers.size(); i++) {
      if (results.get(i) instanceof OpResult.GetDataResult found) {
        archives.put(Longs.fromByteArray(found.getData()), numbers.get(i));
      }
    }
    return archives;
  }

  @Override
  public void salvageArchive(long blob, List<String> goneNodes) throws IOException {
    Long last = archivesByBlob().get(blob);
    if (last == null) {
      return;
    }
    DamagedArchive left = new DamagedArchive();
    blobs.readSurvivors(blob, goneNodes::contains, left);
    Stat stat = new Stat();
    String znode = archiveZnode(last);
    byte[] named =
        ZooKeeperClients.call(() -> curator.getData().storingStatIn(stat).forPath(znode));
    // Another request may have replaced it, and deleted it while it was read here.
    if (Longs.fromByteArray(named) == blob) {
      long repaired = blobs.write(left.repaired(last), BlobStore.AUDIT);
      commit(List.of(Op.setData(znode, Longs.toByteArray(repaired), stat.getVersion())));
      blobs.delete(blob);
    }
  }

  private void archiveQuietly() {
    try {
      while (archive()) {
        LOG.info("Moved old records of the audit trail from ZooKeeper to a blob");
      }
    } catch (IOException e) {
      LOG.warn("Old records of the audit trail stay in ZooKeeper for now: {}", e.toString());
      // A failed attempt may leave a blob behind, so attempts are spaced out.
      Uninterruptibles.sleepUninterruptibly(ARCHIVE_RETRY_DELAY);
    } finally {
      archiving.set(false);
    }
  }

  /** Moves the oldest records to a blob, if they fill one. Any number of nodes may try at once. */
  boolean archive() throws IOException {
    createParents();
    markAbandoned();
    List<AuditRecord> records = readZnodes(durableNumbers(0));
    if (!fillArchive(records)) {
      return false;
    }
    ByteWriter out = new ByteWriter();
    List<Op> ops = new ArrayList<>();
    for (AuditRecord archived : records) {
      out.varint(archived.number()).bytes(archived.bytes());
      ops.add(Op.delete(folders.znode(archived.number()), -1));
    }
    long blob = blobs.write(out.toBytes(), BlobStore.AUDIT);
    long last = records.get(records.size() - 1).number();
    ops.add(EpochPointerReader.create(archiveZnode(last), Longs.toByteArray(blob)));
    try {
      commit(ops);
      return true;
    } catch (IOException e) {
      if (!isRefusal(e)) {
        throw e; // The archive may have been named, so its blob has to stay.
      }
      blobs.delete(blob);
      return false;
    }
  }

  private List<Long> archiveNumbers(long from) throws IOException {
    return ZooKeeperClients.call(() -> curator.getChildren().forPath(ARCHIVES)).stream()
        .map(Long::valueOf)
        .filter(number -> number >= from)
        .sorted()
        .toList();
  }

  private static String archiveZnode(long last) {
    return String.format(Locale.ROOT, "%s/%010d", ARCHIVES, last);
  }

  private List<OpResult> commit(List<Op> ops) throws IOException {
    return ZooKeeperClients.call(() -> session().multi(ops));
  }

  /** Whether a transaction certainly failed, because another came first. */
  private static boolean isRefusal(IOException failure) {
    return failure.getCause() instanceof KeeperException cause
        && List.of(Code.BADVERSION, Code.NODEEXISTS, Code.NONODE).contains(cause.code());
  }

  private ZooKeeper session() throws IOException {
    return ZooKeeperClients.call(curator.getZookeeperClient()::getZooKeeper);
  }
}
