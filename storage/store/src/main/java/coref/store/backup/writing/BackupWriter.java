package coref.store.backup.writing;

import static java.util.stream.Collectors.toSet;

import coref.store.FolderIdentity;
import coref.store.Storage;
import coref.store.backup.AccessArchive;
import coref.store.backup.AccessArchive.RecordRange;
import coref.store.backup.Backup;
import coref.store.backup.BackupCatalog;
import coref.store.backup.BackupFiles;
import coref.store.backup.BackupRefusedException;
import coref.store.backup.BackupState;
import coref.store.backup.BackupTarget;
import coref.store.backup.CatalogFiles;
import coref.store.backup.TargetState;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Makes all of one process's changes to a target's catalog, one at a time. Each first requires that
 * the target still has the catalog which the service last wrote there. Thread-safe.
 */
public final class BackupWriter {
  /** How soon an idle service notices that its target has gone, or is another. */
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(10);

  /**
   * What an update of the users and the audit trail has done.
   *
   * @param findings the damaged files whose records the service had lost too
   */
  public record AccessOutcome(long bytes, List<String> findings) {}

  private final String address;
  private final Storage storage;
  private final String service;
  private final String issuer;
  private final CatalogWriter catalogs;

  /** Where the target's audit trail ends, or -1 unless this object has just seen that. */
  private long copiedEnd = -1;

  private long polledAt;

  /**
   * @param service names the service and its history
   * @param issuer the fingerprint of its secret
   */
  public BackupWriter(
      String address,
      Storage storage,
      String service,
      FolderIdentity.Source folders,
      String issuer) {
    this.address = address;
    this.storage = storage;
    this.service = service;
    this.issuer = issuer;
    this.catalogs = new CatalogWriter(address, storage.pointer().requests(), folders);
  }

  /**
   * Fails unless the service {@linkplain TargetClaim may write} to the target.
   *
   * @param isRequested whether an administrator has asked for this backup
   */
  public synchronized Backup open(boolean isRequested) throws IOException {
    TargetState state =
        BackupState.read(storage.pointer().requests())
            .target(address)
            .orElseThrow(() -> new BackupRefusedException("The target was forgotten meanwhile."));
    return new TargetClaim(state, service, isRequested, BackupTarget.at(address), catalogs, storage)
        .open();
  }

  /** Reads the catalog, and fails unless it is the one that the service last wrote there. */
  public synchronized BackupCatalog currentCatalog(Backup backup) throws IOException {
    BackupCatalog catalog = new CatalogFiles(backup).read();
    if (!catalogs.isCurrent(catalog)) {
      throw TargetClaim.swapped(address);
    }
    return catalog;
  }

  /**
   * Commits the points and snapshots of {@code changed}, all of whose files are stored. It fails
   * unless the target still has those of {@code base}.
   */
  public synchronized void replacePoints(Backup backup, BackupCatalog base, BackupCatalog changed)
      throws IOException {
    BackupCatalog stored = currentCatalog(backup);
    if (!stored.withPointsOf(base).equals(stored)) {
      throw overtaken();
    }
    if (!stored.withPointsOf(changed).equals(stored)) {
      catalogs.commit(backup, stored.withPointsOf(changed));
    }
  }

  private IOException overtaken() {
    return new IOException("Another distributor has written to " + address);
  }

  /**
   * Adds the records of the audit trail that have come since the last call, with the users. If
   * there are none, it {@linkplain CatalogWriter#isRenewalDue renews} the catalog now and then.
   */
  public synchronized void followAccess() throws IOException {
    long copied = copiedEnd;
    boolean hasNews = storage.access().auditEnd() > copied;
    if (hasNews || System.nanoTime() - polledAt >= POLL_INTERVAL.toNanos()) {
      copiedEnd = -1;
      polledAt = System.nanoTime();
      Backup backup = open(/* isRequested= */ false);
      if (hasNews) {
        AccessUpdate update = new AccessUpdate(backup, storage, issuer, /* acceptsLoss= */ false);
        apply(backup, update, range -> false, Set.of());
      } else {
        if (catalogs.isRenewalDue()) {
          catalogs.commit(backup, currentCatalog(backup));
        }
        copiedEnd = copied;
      }
    }
  }

  /**
   * The same for a backup, which also replaces missing files and deletes leftovers.
   *
   * @param checksAll whether all files are read to find damage
   */
  public synchronized AccessOutcome updateAccess(Backup backup, boolean checksAll)
      throws IOException {
    Set<String> listed = Set.copyOf(backup.names(AccessArchive.FOLDER));
    AccessUpdate update = new AccessUpdate(backup, storage, issuer, checksAll);
    apply(backup, update, range -> checksAll || !listed.contains(range.file()), listed);
    return new AccessOutcome(update.bytesWritten(), update.findings());
  }

  private void apply(
      Backup backup, AccessUpdate update, Predicate<RecordRange> isDoubtful, Set<String> listed)
      throws IOException {
    List<RecordRange> before = currentCatalog(backup).access();
    List<RecordRange> after = update.run(before, isDoubtful);
    BackupCatalog stored = currentCatalog(backup);
    if (!stored.access().equals(before)) {
      throw overtaken();
    }
    if (!after.equals(before) || catalogs.isRenewalDue()) {
      catalogs.commit(backup, stored.withAccess(after));
    }
    long end = after.get(after.size() - 1).end();
    Set<String> needed = after.stream().map(RecordRange::file).collect(toSet());
    backup
        .target()
        .delete(
            Stream.concat(before.stream().map(RecordRange::file), listed.stream())
                .distinct()
                .filter(name -> !needed.contains(name) && endsBy(name, end))
                .toList());
    copiedEnd = end;
  }

  /** A file that goes further may be one that a later distributor is about to commit. */
  private static boolean endsBy(String name, long end) {
    return BackupFiles.ownName(name)
        .flatMap(RecordRange::parse)
        .filter(range -> range.end() <= end)
        .isPresent();
  }
}
