package coref.replication.audit;

import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import coref.common.ThreadPools;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.store.AccessStore.AuditRecord;
import coref.store.BlobStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.data.Stat;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * ZooKeeper keeps its tree in memory, so old records of the audit trail are moved to archives:
 * blobs that are never collected. One transaction names an archive and deletes its records' znodes.
 */
public final class AuditArchives {
  private static final Logger LOG = LoggerFactory.getLogger(AuditArchives.class);

  /** Each child is named by the number of an archive's last record, and holds its blob's id. */
  static final String ARCHIVES = "/coref/audit/archives";

  private static final int ARCHIVE_BYTES = 2 << 20;
  private static final int ARCHIVE_RECORDS = 4096;

  /** Whoever appends a multiple of this number sees whether an archive can be filled. */
  private static final int ARCHIVE_CHECK_INTERVAL = 256;

  private static final Duration ARCHIVE_RETRY_DELAY = Duration.ofSeconds(10);

  /** While no archive can be written, logged searches must not fill the voters' heaps. */
  public static final int MAX_ZNODES = ARCHIVE_RECORDS + 4 * ARCHIVE_CHECK_INTERVAL;

  private final CuratorFramework curator;
  private final RecentAuditRecords recent;
  private final BlobStore blobs;
  private final AtomicBoolean archiving = new AtomicBoolean();

  public AuditArchives(CuratorFramework curator, RecentAuditRecords recent, BlobStore blobs) {
    this.curator = curator;
    this.recent = recent;
    this.blobs = blobs;
  }

  /** Is told of so many new records, and of the number of their last. */
  public void afterAppend(long last, int records) {
    if (last % ARCHIVE_CHECK_INTERVAL < records) {
      startArchiving();
    }
  }

  public void startArchiving() {
    if (archiving.compareAndSet(false, true)) {
      ThreadPools.background("audit-archiver").newThread(this::archiveQuietly).start();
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
  public boolean archive() throws IOException {
    recent.createParents();
    recent.markAbandoned();
    List<AuditRecord> records = recent.read(recent.durableNumbers(0));
    if (!fillArchive(records)) {
      return false;
    }
    List<Op> ops = new ArrayList<>(records.stream().map(recent::deletionOf).toList());
    long blob = blobs.write(bytesOf(records), BlobStore.AUDIT);
    long last = records.get(records.size() - 1).number();
    ops.add(ZooKeeperClients.create(archiveZnode(last), Longs.toByteArray(blob)));
    try {
      recent.commit(ops);
      return true;
    } catch (IOException e) {
      if (!ZooKeeperClients.isRefusal(e)) {
        throw e; // The archive may have been named, so its blob has to stay.
      }
      blobs.delete(blob);
      return false;
    }
  }

  private static byte[] bytesOf(List<AuditRecord> records) {
    ByteWriter out = new ByteWriter();
    records.forEach(it -> out.varint(it.number()).bytes(it.bytes()));
    return out.toBytes();
  }

  static boolean fillArchive(List<AuditRecord> records) {
    return records.size() >= ARCHIVE_RECORDS
        || records.stream().mapToLong(it -> it.bytes().length).sum() >= ARCHIVE_BYTES;
  }

  /** The number of the last record of each archive that reaches this record, in order. */
  public List<Long> numbers(long from) throws IOException {
    return ZooKeeperClients.call(() -> curator.getChildren().forPath(ARCHIVES)).stream()
        .map(Long::valueOf)
        .filter(number -> number >= from)
        .sorted()
        .toList();
  }

  public List<AuditRecord> read(long last) throws IOException {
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

  public List<Long> blobIds() throws IOException {
    return List.copyOf(archivesByBlob().keySet());
  }

  /** To the number of each one's last record. */
  private Map<Long, Long> archivesByBlob() throws IOException {
    recent.createParents();
    List<Long> numbers = numbers(0);
    List<Op> reads = numbers.stream().map(last -> Op.getData(archiveZnode(last))).toList();
    List<OpResult> results =
        ZooKeeperClients.readAll(recent.session(), reads, RecentAuditRecords.RECORDS_PER_REQUEST);
    Map<Long, Long> archives = new TreeMap<>();
    for (int i = 0; i < numbers.size(); i++) {
      if (results.get(i) instanceof OpResult.GetDataResult found) {
        archives.put(Longs.fromByteArray(found.getData()), numbers.get(i));
      }
    }
    return archives;
  }

  public void salvage(long blob, List<String> goneNodes) throws IOException {
    Long last = archivesByBlob().get(blob);
    if (last == null) {
      return;
    }
    DamagedArchive left = new DamagedArchive();
    blobs.readSurvivors(blob, goneNodes::contains, left);
    replace(blob, last, left.repaired(last));
  }

  public void dropPiecesBefore(long end) throws IOException {
    for (var archive : archivesByBlob().entrySet()) {
      List<AuditRecord> stored = read(archive.getValue());
      List<AuditRecord> left = stored.stream().map(it -> it.withoutPieceBefore(end)).toList();
      if (!left.equals(stored)) {
        replace(archive.getKey(), archive.getValue(), bytesOf(left));
      }
    }
  }

  private void replace(long blob, long last, byte[] bytes) throws IOException {
    Stat stat = new Stat();
    String znode = archiveZnode(last);
    byte[] named =
        ZooKeeperClients.call(() -> curator.getData().storingStatIn(stat).forPath(znode));
    // Another request may have replaced it, and deleted it while it was read here.
    if (Longs.fromByteArray(named) == blob) {
      long next = blobs.write(bytes, BlobStore.AUDIT);
      recent.commitDurably(Op.setData(znode, Longs.toByteArray(next), stat.getVersion()));
      blobs.delete(blob);
    }
  }

  private static String archiveZnode(long last) {
    return String.format(Locale.ROOT, "%s/%010d", ARCHIVES, last);
  }
}
