package coref.store.backup;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.store.AccessStore;
import coref.store.AccessStore.AuditRecord;
import coref.store.Orders;
import coref.store.Storage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The users and the audit trail in a backup. The trail's records include every erasure and
 * revocation. They belong to no point, since a restore to any time needs the newest.
 *
 * <p>The file {@code access/FIRST-END} has the records with those numbers, and a table of users
 * that is at least as new. The last file is replaced by a longer one until it is full. Thread-safe.
 */
public final class AccessArchive {
  private static final String FOLDER = "access/";
  private static final Pattern FILE = Pattern.compile(FOLDER + "([0-9]{1,18})-([0-9]{1,18})");
  private static final int FULL_BYTES = 1 << 20;

  /** The numbers of one file's records. */
  public record RecordRange(long first, long end) {
    String file() {
      return String.format(Locale.ROOT, "%s%012d-%012d", FOLDER, first, end);
    }
  }

  /**
   * What each file says of the service as a whole.
   *
   * @param issuer the fingerprint of its secret
   * @param lastTicket no decision or load until then has a higher one
   */
  public record AccessHead(String issuer, long lastTicket, byte[] users) {}

  /** One file. */
  public record AccessFile(AccessHead head, List<AuditRecord> records) {}

  private final Backup backup;

  /** The last file, or null unless this object is certain to have written that. */
  private RecordRange written;

  private List<AuditRecord> writtenRecords;

  public AccessArchive(Backup backup) {
    this.backup = backup;
  }

  /** The files, in order. It fails unless they hold the whole trail, at least up to that record. */
  public List<RecordRange> ranges(long leastEnd) throws IOException {
    List<String> names = backup.names(FOLDER);
    List<RecordRange> chain = chainIn(names);
    long end = rangesIn(names).mapToLong(RecordRange::end).reduce(leastEnd, Math::max);
    long reached = chain.isEmpty() ? 0 : chain.get(chain.size() - 1).end;
    if (chain.isEmpty() || reached < end) {
      throw BackupRefusedException.damaged(
          String.format(Locale.ROOT, "%s%012d-*", FOLDER, reached), null);
    }
    return chain;
  }

  private static Stream<RecordRange> rangesIn(List<String> names) {
    return names.stream()
        .map(FILE::matcher)
        .filter(Matcher::matches)
        .map(it -> new RecordRange(Long.parseLong(it.group(1)), Long.parseLong(it.group(2))));
  }

  /** The longest files that follow each other from the first record on. */
  private static List<RecordRange> chainIn(List<String> names) {
    Map<Long, Long> ends = new HashMap<>();
    rangesIn(names).forEach(range -> ends.merge(range.first, range.end, Math::max));
    List<RecordRange> chain = new ArrayList<>();
    for (long at = 0; ends.containsKey(at); at = ends.remove(at)) {
      chain.add(new RecordRange(at, ends.get(at)));
    }
    return chain;
  }

  public AccessFile read(RecordRange range) throws IOException {
    ByteReader in = new ByteReader(backup.readPacked(range.file()));
    AccessHead head = new AccessHead(in.string(), in.varint(), in.bytes());
    List<AuditRecord> records = new ArrayList<>();
    while (in.hasMore()) {
      records.add(new AuditRecord(in.varint(), in.bytes()));
    }
    return new AccessFile(head, records);
  }

  /**
   * Adds what has come since this object last wrote. With nothing new, it leaves the target alone.
   */
  public synchronized void follow(Storage storage, String issuer) throws IOException {
    if (written == null) {
      var unused = update(storage, issuer, /* checksAll= */ false);
    } else if (storage.access().auditEnd() > written.end) {
      var unused = extend(written, writtenRecords, List.of(written.file()), storage, issuer);
    }
  }

  /**
   * Adds what the target lacks, and returns how many bytes that took.
   *
   * @param checksAll whether all files are read to find damage, and not only the last
   */
  public synchronized long update(Storage storage, String issuer, boolean checksAll)
      throws IOException {
    List<String> names = backup.names(FOLDER);
    List<RecordRange> chain = chainIn(names);
    Set<String> replaced = new HashSet<>(names);
    for (RecordRange range : chain) {
      boolean isLast = range.equals(chain.get(chain.size() - 1));
      List<AuditRecord> records;
      try {
        records = isLast || checksAll ? read(range).records : List.of();
      } catch (BackupRefusedException damaged) {
        return extend(
            new RecordRange(range.first, range.first), List.of(), replaced, storage, issuer);
      }
      if (isLast) {
        requireContinued(records, storage.access());
        return extend(range, records, replaced, storage, issuer);
      }
      replaced.remove(range.file());
    }
    return extend(new RecordRange(0, 0), List.of(), replaced, storage, issuer);
  }

  /**
   * Writes the records of {@code last} again with all later ones, and then deletes what that
   * replaces.
   */
  private long extend(
      RecordRange last,
      List<AuditRecord> ofLast,
      Collection<String> replaced,
      Storage storage,
      String issuer)
      throws IOException {
    written = null;
    var unusedStillOurs = Backup.openOwn(backup.address(), backup.owner());
    AccessStore access = storage.access();
    long end = access.auditEnd();
    if (end < last.end) {
      throw otherTrail();
    }
    long lastTicket =
        storage.pointer().tickets().nextTicket()
            + storage.pointer().latest().provenance().ticketOffset();

    Set<String> outdated = new HashSet<>(replaced);
    List<AuditRecord> records = new ArrayList<>(ofLast);
    long bytes = 0;
    for (RecordRange range = last; ; range = new RecordRange(range.end, range.end)) {
      range = new RecordRange(range.first, fill(records, range.end, end, access));
      // A change of users is certain to be seen only once its record has been read.
      AccessHead head = new AccessHead(issuer, lastTicket, access.readUsers().bytes());
      bytes += write(range, new AccessFile(head, records));
      outdated.remove(range.file());
      if (range.end == end && !isFull(records)) {
        backup.target().delete(List.copyOf(outdated));
        written = range;
        writtenRecords = records;
        return bytes;
      }
      records.clear();
    }
  }

  /** Adds records until they fill a file, and returns the number at which to go on. */
  private static long fill(List<AuditRecord> records, long from, long end, AccessStore access)
      throws IOException {
    while (from < end && !isFull(records)) {
      List<AuditRecord> some = access.readAudit(from);
      some.stream().filter(it -> it.number() < end).forEach(records::add);
      from = some.isEmpty() ? end : Math.min(end, some.get(some.size() - 1).number() + 1);
    }
    return from;
  }

  /** Fails unless the service has the last of these records too, or knows that it has lost it. */
  private static void requireContinued(List<AuditRecord> records, AccessStore access)
      throws IOException {
    if (!records.isEmpty()) {
      AuditRecord last = records.get(records.size() - 1);
      if (access.readAudit(last.number()).stream()
          .limit(1)
          .noneMatch(own -> Orders.isGap(own) || Arrays.equals(own.bytes(), last.bytes()))) {
        throw otherTrail();
      }
    }
  }

  private static BackupRefusedException otherTrail() {
    return new BackupRefusedException(
        "The backup has entries of the audit trail that this service lacks. The service may run on an old copy of its data. Restore that backup, or name a new target.");
  }

  private static boolean isFull(List<AuditRecord> records) {
    return records.stream().mapToLong(it -> it.bytes().length).sum() >= FULL_BYTES;
  }

  private long write(RecordRange range, AccessFile file) throws IOException {
    ByteWriter out =
        new ByteWriter()
            .string(file.head.issuer)
            .varint(file.head.lastTicket)
            .bytes(file.head.users);
    file.records.forEach(record -> out.varint(record.number()).bytes(record.bytes()));
    return backup.putPacked(range.file(), out.toBytes());
  }
}
