package coref.store.backup.writing;

import coref.store.Storage;
import coref.store.backup.AccessArchive;
import coref.store.backup.Backup;
import coref.store.backup.BackupCatalog;
import coref.store.backup.BackupMarker;
import coref.store.backup.BackupRefusedException;
import coref.store.backup.BackupTarget;
import coref.store.backup.CatalogFiles;
import coref.store.backup.DamagedFileException;
import coref.store.backup.ForkedBackupException;
import coref.store.backup.ListedCatalog;
import coref.store.backup.TargetState;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides whether the service may write to a target, before anything is written or deleted there.
 *
 * <pre>
 * the target has                          the service
 * the catalog that was last written there goes on
 * another of the service's catalogs       goes on from that one, on request
 * any other catalog                       is refused, and may go on in a branch
 * its own backup of format 1              adds a catalog
 * its own backup, with no intact catalog  adds one, on a request to check
 * nothing                                 claims it, unless it has written there before
 * </pre>
 *
 * @param service names the service and its history
 * @param isRequested whether an administrator has asked for this write
 */
record TargetClaim(
    TargetState state,
    String service,
    boolean isRequested,
    BackupTarget target,
    CatalogWriter writer,
    Storage storage) {

  /** Leaves the target with an intact marker, and both copies of a current catalog. */
  Backup open() throws IOException {
    Backup backup = find();
    if (!BackupMarker.isClaimOf(service, backup.owner())) {
      throw backup.ofAnotherService();
    }
    TargetNames names = new TargetNames(storage.pointer().requests());
    boolean sharesOwner = !backup.owner().equals(state.owner()) && !names.register(backup);
    BackupCatalog catalog = backup.isListedFormat() ? acceptListed(backup) : acceptStored(backup);
    if (sharesOwner) {
      catalog = catalog.withOwner(BackupMarker.newClaimOf(service).owner());
    }
    if (!new CatalogFiles(backup).hasBothCopiesOf(catalog)) {
      writer.commit(backup, catalog);
    }
    // This comes last, so a backup of format 1 stays one until its catalog is whole.
    BackupMarker marker = new BackupMarker(BackupMarker.FORMAT, catalog.owner());
    if (!marker.isIn(target)) {
      target.put(Backup.MARKER, marker.toBytes());
    }
    Backup claimed = new Backup(state.address(), catalog.owner(), target);
    if (!claimed.equals(backup) && !names.register(claimed)) {
      throw swapped(state.address());
    }
    return claimed;
  }

  private Backup find() throws IOException {
    try {
      return Backup.find(state.address(), target);
    } catch (DamagedFileException e) {
      if (!e.isAbsent()) {
        throw e;
      }
      if (state.contents() != null) {
        throw new IOException(
            "The backup in %s is gone. If its disk is not mounted, mount it. To begin a new backup there, run `coref backup --to %s --forget` first. Nothing was changed."
                .formatted(state.address(), state.address()),
            e);
      }
    }
    requireEmpty();
    target.putFirst(Backup.MARKER, BackupMarker.newClaimOf(service).toBytes());
    return Backup.find(state.address(), target);
  }

  private void requireEmpty() throws IOException {
    List<String> others = new ArrayList<>();
    // An interrupted claim may have left a temporary file.
    target.list("", (name, bytes) -> isTemporaryMarker(name) || !others.add(name));
    if (!others.isEmpty()) {
      throw new BackupRefusedException(
          state.address()
              + " holds files that are no backup. Name a target that is new or empty. Nothing was changed.");
    }
  }

  private static boolean isTemporaryMarker(String name) {
    return name.contains(Backup.MARKER) && !name.contains("/");
  }

  private BackupCatalog acceptStored(Backup backup) throws IOException {
    BackupCatalog catalog;
    try {
      catalog = new CatalogFiles(backup).read();
    } catch (DamagedFileException e) {
      if (state.hasBackup() && !(isRequested && state.isCheckRequested())) {
        throw new BackupRefusedException(
            e.getMessage() + " Put it back, or have `coref backup --check` make it again.", e);
      }
      return acceptListed(backup);
    }
    boolean isCurrent = writer.isCurrent(catalog);
    if (!isCurrent && !writer.isOwn(catalog)) {
      throw writer.runsOnCopiedFolders(state)
          ? unknown()
          : new ForkedBackupException(state.address());
    }
    writer.requireSameFolders(state);
    if (!isCurrent) {
      if (!isRequested) {
        throw swapped(state.address());
      }
      writer.adopt(catalog);
    }
    return catalog;
  }

  /**
   * Without a catalog, only the points' numbers and the trail tell whether the service wrote them.
   */
  private BackupCatalog acceptListed(Backup backup) throws IOException {
    BackupCatalog catalog = ListedCatalog.of(backup);
    long lastPoint = writer.lastPoint(state);
    if (catalog.newest().filter(it -> it.number() > lastPoint).isPresent()
        || !hasTrailOf(backup, catalog)) {
      throw unknown();
    }
    writer.requireSameFolders(state);
    if (state.hasBackup()
        && catalog.wholePoints().stream()
            .anyMatch(it -> it.takenAt() == state.contents().takenAt())) {
      writer.accept(catalog);
    } else if (!state.hasBackup() || (isRequested && state.isCheckRequested())) {
      writer.adopt(catalog);
    } else {
      throw new IOException(
          "The backup of %s is missing in %s. Put its files back, or go on without it with `coref backup --check`. Nothing was changed."
              .formatted(Instant.ofEpochMilli(state.contents().takenAt()), state.address()));
    }
    return catalog;
  }

  private boolean hasTrailOf(Backup backup, BackupCatalog catalog) throws IOException {
    if (catalog.access().isEmpty()) {
      return true;
    }
    try {
      AccessArchive.AccessFile last =
          new AccessArchive(backup).read(catalog.access().get(catalog.access().size() - 1));
      return AccessUpdate.isContinuedBy(storage.access(), last.records());
    } catch (DamagedFileException e) {
      return true; // The next update of the trail repairs the file, or is refused.
    }
  }

  private BackupRefusedException unknown() {
    return new BackupRefusedException(
        state.address()
            + " has a backup that this service does not know. The service may run on an old copy of its data, or a copy of it has written there. Name a new target, and keep this one until you know which is right. Nothing was changed.");
  }

  static IOException swapped(String address) {
    return new IOException(
        "%s no longer has the backup that was last written there, as if its disk had been swapped. Put that back, or run `coref backup --to %s` to bring this one up to date."
            .formatted(address, address));
  }
}
