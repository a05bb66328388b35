package coref.store.backup.writing;

import coref.store.AccessStore;
import coref.store.AccessStore.AuditRecord;
import coref.store.Orders;
import coref.store.Storage;
import coref.store.backup.AccessArchive;
import coref.store.backup.AccessArchive.AccessFile;
import coref.store.backup.AccessArchive.AccessHead;
import coref.store.backup.AccessArchive.RecordRange;
import coref.store.backup.Backup;
import coref.store.backup.BackupRefusedException;
import coref.store.backup.DamagedFileException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/**
 * Writes the files that bring an {@link AccessArchive} up to date, for the next catalog to name. It
 * never replaces a record that can be read, since the service may have lost its own copy.
 */
final class AccessUpdate {
  private static final int FULL_BYTES = 1 << 20;

  private final AccessArchive archive;
  private final Storage storage;
  private final AccessStore access;
  private final String issuer;
  private final boolean acceptsLoss;
  private final List<String> findings = new ArrayList<>();
  private long bytes;

  /**
   * @param acceptsLoss whether a damaged file is replaced even if the service lacks its records
   */
  AccessUpdate(Backup backup, Storage storage, String issuer, boolean acceptsLoss) {
    this.archive = new AccessArchive(backup);
    this.storage = storage;
    this.access = storage.access();
    this.issuer = issuer;
    this.acceptsLoss = acceptsLoss;
  }

  /**
   * Returns the files that hold the whole trail now.
   *
   * @param isDoubtful which files are read to find damage. The last always is
   */
  List<RecordRange> run(List<RecordRange> stored, Predicate<RecordRange> isDoubtful)
      throws IOException {
    if (stored.isEmpty()) {
      return extend(new RecordRange(0, 0), List.of());
    }
    List<RecordRange> ranges = new ArrayList<>(stored);
    RecordRange last = ranges.remove(ranges.size() - 1);
    if (access.auditEnd() < last.end()) {
      throw otherTrail();
    }
    List<AuditRecord> ofLast = readOrRepair(last);
    if (!isContinuedBy(access, ofLast)) {
      throw otherTrail();
    }
    for (RecordRange range : ranges.stream().filter(isDoubtful).toList()) {
      var unused = readOrRepair(range);
    }
    ranges.addAll(extend(last, ofLast));
    return ranges;
  }

  long bytesWritten() {
    return bytes;
  }

  /** The files that were replaced without all of their records. */
  List<String> findings() {
    return findings;
  }

  private List<AuditRecord> readOrRepair(RecordRange range) throws IOException {
    try {
      return archive.read(range).records();
    } catch (DamagedFileException e) {
      List<AuditRecord> records = new ArrayList<>();
      for (long from = range.first(); from < range.end(); ) {
        from = addSome(records, from, range.end());
      }
      if (records.stream().anyMatch(Orders::isGap)) {
        String finding =
            e.getMessage() + " The service has lost entries of the audit trail that it held.";
        if (!acceptsLoss) {
          throw new BackupRefusedException(
              finding + " Put the file back, or give them up with `coref backup --check`.", e);
        }
        findings.add(finding);
      }
      write(range, records);
      return records;
    }
  }

  /** Writes the records of {@code last} again with all later ones. */
  private List<RecordRange> extend(RecordRange last, List<AuditRecord> ofLast) throws IOException {
    long end = access.auditEnd();
    List<RecordRange> written = new ArrayList<>();
    List<AuditRecord> records = new ArrayList<>(ofLast);
    for (long first = last.first(), reached = last.end(); ; first = reached) {
      while (reached < end && !isFull(records)) {
        reached = addSome(records, reached, end);
      }
      RecordRange range = new RecordRange(first, reached);
      write(range, records);
      written.add(range);
      if (reached >= end && !isFull(records)) {
        return written;
      }
      records.clear();
    }
  }

  /** Adds the service's next records before {@code end}, and returns where to go on. */
  private long addSome(List<AuditRecord> records, long from, long end) throws IOException {
    List<AuditRecord> some = access.readAudit(from);
    for (AuditRecord record : some) {
      if (record.number() >= end) {
        // One record may stand for all the lost ones before it.
        if (from < end && Orders.isGap(record)) {
          records.add(AuditRecord.inPlaceOfLost(end - 1));
        }
        return end;
      }
      records.add(record);
      from = record.number() + 1;
    }
    return some.isEmpty() ? end : from;
  }

  /** Whether the service has the last of these records too, or knows that it has lost it. */
  static boolean isContinuedBy(AccessStore access, List<AuditRecord> records) throws IOException {
    if (records.isEmpty()) {
      return true;
    }
    AuditRecord last = records.get(records.size() - 1);
    return access.readAudit(last.number()).stream()
        .limit(1)
        .anyMatch(
            own ->
                Orders.isGap(own)
                    || Arrays.equals(
                        own.withoutPieceBefore(Long.MAX_VALUE).bytes(),
                        last.withoutPieceBefore(Long.MAX_VALUE).bytes()));
  }

  private static BackupRefusedException otherTrail() {
    return new BackupRefusedException(
        "The backup has entries of the audit trail that this service lacks. The service may run on an old copy of its data. Restore that backup, or name a new target.");
  }

  private static boolean isFull(List<AuditRecord> records) {
    return records.stream().mapToLong(it -> it.bytes().length).sum() >= FULL_BYTES;
  }

  private void write(RecordRange range, List<AuditRecord> records) throws IOException {
    long lastTicket =
        storage.pointer().tickets().nextTicket()
            + storage.pointer().latest().provenance().ticketOffset();
    // A change of users is certain to be seen only once its record has been read.
    AccessHead head = new AccessHead(issuer, lastTicket, access.readUsers().bytes());
    if (!isFull(records)) {
      // A restore takes them from the last file. In a full one, a deleted list would stay for ever.
      head = head.withWatchlists(access.readWatchlists().bytes());
    }
    bytes += archive.write(range, new AccessFile(head, records));
  }
}
