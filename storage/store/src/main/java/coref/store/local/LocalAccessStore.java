package coref.store.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.store.AccessStore;
import coref.store.DiskReserve;
import coref.store.log.LogEntry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/**
 * The table of users is one file, and the watchlists are another. The audit trail is a series of
 * log files that are never cut.
 */
final class LocalAccessStore implements AccessStore {
  private static final String USERS = "users.json";
  private static final String WATCHLISTS = "watchlists.base64";
  private static final int RECORDS_PER_READ = 256;

  private final Path folder;
  private final List<LogFile> auditFiles = new ArrayList<>();
  private long nextFileNumber;

  /** Null until this process first appends, and after a failed append. */
  private LogFile appending;

  /** The file of the last append, unless that has succeeded. */
  private LogFile failed;

  private volatile Versioned users;
  private volatile Versioned watchlists;

  LocalAccessStore(Path folder) throws IOException {
    this.folder = folder;
    users =
        MirroredFile.read(folder.resolve(USERS))
            .map(json -> new Versioned(0, json.getBytes(UTF_8)))
            .orElse(Versioned.NONE);
    watchlists = readWatchlists(folder.resolve(WATCHLISTS));
    for (long number : LogFile.numbers(folder, "audit")) {
      Path file = folder.resolve(number + ".audit");
      try {
        auditFiles.add(LogFile.recover(file));
      } catch (IOException e) {
        throw new IOException(
            file + " is part of the audit trail, and is damaged. Restore it, or move it away.", e);
      }
      nextFileNumber = number + 1;
    }
  }

  private static Versioned readWatchlists(Path file) throws IOException {
    try {
      return MirroredFile.read(file)
          .map(text -> new Versioned(0, Base64.getDecoder().decode(text)))
          .orElse(Versioned.NONE);
    } catch (IllegalArgumentException e) {
      throw new IOException(file + " is damaged. Restore it, or move it away.", e);
    }
  }

  @Override
  public Versioned readWatchlists() {
    return watchlists;
  }

  @Override
  public synchronized boolean replaceWatchlists(
      Versioned expected, byte[] bytes, byte[] auditRecord) throws IOException {
    if (!watchlists.isSameAs(expected)) {
      return false;
    }
    appendAudit(auditRecord);
    MirroredFile.write(folder.resolve(WATCHLISTS), Base64.getEncoder().encodeToString(bytes));
    watchlists = new Versioned(expected.version() + 1, bytes);
    return true;
  }

  @Override
  public boolean isShared() {
    return false;
  }

  @Override
  public Versioned readUsers() {
    return users;
  }

  @Override
  public synchronized boolean replaceUsers(Versioned expected, byte[] bytes, byte[] auditRecord)
      throws IOException {
    if (!users.isSameAs(expected)) {
      return false;
    }
    appendAudit(auditRecord);
    MirroredFile.write(folder.resolve(USERS), new String(bytes, UTF_8));
    users = new Versioned(expected.version() + 1, bytes);
    return true;
  }

  @Override
  public void requireRoom(long bytes) throws IOException {
    DiskReserve.require(folder, bytes);
  }

  @Override
  public synchronized void appendAudit(byte[] auditRecord) throws IOException {
    if (failed != null) {
      // Records are numbered across the files, so none may grow once it has a successor.
      failed.dropFailedAppend();
      // An empty one has no synced byte that the failure could have spoiled.
      appending = failed.position().entries() == 0 ? failed : null;
      failed = null;
    }
    LogFile file = appending;
    appending = null;
    if (file == null) {
      file = LogFile.create(folder.resolve(nextFileNumber++ + ".audit"));
      auditFiles.add(file);
    }
    failed = file;
    file.append(List.of(new LogEntry(0, auditRecord)));
    failed = null;
    appending = file;
  }

  @Override
  public synchronized List<AuditRecord> readAudit(long from) throws IOException {
    List<AuditRecord> records = new ArrayList<>();
    long first = from;
    for (LogFile file : auditFiles) {
      long entries = file.position().entries();
      if (first < entries) {
        file.noticeRepair();
        file.read(
            first,
            Math.min(entries, first + RECORDS_PER_READ),
            batch -> records.add(new AuditRecord(from + records.size(), batch.bytes())),
            () -> records.add(AuditRecord.inPlaceOfLost(from + records.size())));
        break;
      }
      first -= entries;
    }
    return records;
  }

  @Override
  public synchronized void dropPiecesBefore(long end) throws IOException {
    long first = 0;
    for (int at = 0; at < auditFiles.size(); at++) {
      LogFile file = auditFiles.get(at);
      List<LogEntry> kept = new ArrayList<>();
      boolean isChanged = false;
      while (kept.size() < file.position().entries()) {
        for (AuditRecord stored : readAudit(first + kept.size())) {
          AuditRecord left = stored.withoutPieceBefore(end);
          isChanged |= !left.equals(stored);
          kept.add(new LogEntry(0, left.bytes()));
        }
      }
      if (isChanged) {
        appending = file.equals(appending) ? null : appending;
        auditFiles.set(at, file.replacedBy(kept));
        failed = file.equals(failed) ? null : failed;
      }
      first += kept.size();
    }
  }

  @Override
  public synchronized long auditEnd() {
    return auditFiles.stream().mapToLong(file -> file.position().entries()).sum();
  }
}
