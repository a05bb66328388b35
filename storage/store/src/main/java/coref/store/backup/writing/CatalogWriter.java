package coref.store.backup.writing;

import coref.store.FolderIdentity;
import coref.store.backup.Backup;
import coref.store.backup.BackupCatalog;
import coref.store.backup.BackupRefusedException;
import coref.store.backup.BackupState;
import coref.store.backup.CatalogFiles;
import coref.store.backup.PointName;
import coref.store.backup.TargetState;
import coref.store.backup.TargetState.BackupContents;
import coref.store.backup.TargetState.LastCommit;
import coref.store.snapshot.OperatorRequests;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Replaces a target's catalog, and keeps the service's record of which catalog that is. A commit is
 * recorded before it is written, so the service recognizes one whose outcome it has not learned.
 */
final class CatalogWriter {
  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(25);

  private final String address;
  private final OperatorRequests requests;
  private final FolderIdentity.Source folders;
  private long writer = new SecureRandom().nextLong();
  private long committedAt = System.nanoTime() - RENEWAL_INTERVAL.toNanos();

  CatalogWriter(String address, OperatorRequests requests, FolderIdentity.Source folders) {
    this.address = address;
    this.requests = requests;
    this.folders = folders;
  }

  /** Whether it is the one that the service has last written to this target. */
  boolean isCurrent(BackupCatalog catalog) throws IOException {
    return holds(state -> isCurrent(catalog, state));
  }

  private boolean isCurrent(BackupCatalog catalog, BackupState state) {
    return state
        .target(address)
        .map(TargetState::lastCommit)
        .map(LastCommit::id)
        .filter(
            last ->
                last.equals(catalog.id())
                    || (last.equals(catalog.parent()) && state.hasWritten(catalog.id())))
        .isPresent();
  }

  /** Whether the service has written it at any time, to any target. */
  boolean isOwn(BackupCatalog catalog) throws IOException {
    return holds(state -> state.hasWritten(catalog.id()));
  }

  /** A read may lag, so only a write can show that it does not hold. */
  private boolean holds(Predicate<BackupState> condition) throws IOException {
    return condition.test(BackupState.read(requests))
        || condition.test(BackupState.update(requests, state -> state));
  }

  /** The highest number that a point of this service can have there, if no catalog tells. */
  long lastPoint(TargetState target) throws IOException {
    return target.contents() == null
        ? BackupState.read(requests).lastListed()
        : target.contents().lastPoint();
  }

  /**
   * A copy of the service knows the same catalog, until one of the two writes the next. Format 1
   * recorded no folders, but a copy that knows the newest backup was made after it.
   */
  boolean runsOnCopiedFolders(TargetState target) throws IOException {
    return target.lastCommit() == null
        ? target.hasBackup() && !folders.existedAt(target.contents().takenAt())
        : Collections.disjoint(target.lastCommit().folders(), folders.read());
  }

  void requireSameFolders(TargetState target) throws IOException {
    if (runsOnCopiedFolders(target)) {
      throw new BackupRefusedException(
          "The service's folders seem to have been copied or moved since it last wrote to %s, so another service may still use that target. Name a new one. If no other service uses it, run `coref backup --to %s --forget`, and back up again. Nothing was changed."
              .formatted(address, address));
    }
  }

  /**
   * Records that the target has this catalog, and none of the backups that were recorded for it.
   */
  void adopt(BackupCatalog catalog) throws IOException {
    // A copy of the target may have the sequence numbers that come next.
    writer = new SecureRandom().nextLong();
    BackupContents none =
        BackupContents.NONE.withLastPoint(catalog.newest().map(PointName::number).orElse(0L));
    Set<Long> now = folders.read();
    var unused =
        BackupState.update(
            requests,
            state ->
                state.changing(
                    address,
                    it ->
                        it.with(none)
                            .with(it.request().inheriting(catalog.keepSeconds()))
                            .at(catalog.id(), now)));
  }

  /** Records that this catalog describes the backups that were recorded for the target. */
  void accept(BackupCatalog catalog) throws IOException {
    Set<Long> now = folders.read();
    var unused =
        BackupState.update(
            requests, state -> state.changing(address, it -> it.at(catalog.id(), now)));
  }

  /** Stores a changed catalog in place of the one whose id it still has. */
  void commit(Backup backup, BackupCatalog changed) throws IOException {
    BackupState state = BackupState.read(requests);
    List<String> others =
        state.targets().stream()
            .filter(TargetState::mayHaveBackup)
            .map(TargetState::address)
            .filter(it -> !it.equals(address))
            .toList();
    long keepSeconds =
        state.target(address).map(it -> it.request().keepSeconds()).orElse(changed.keepSeconds());
    BackupCatalog next = changed.withSettings(keepSeconds, others).committedBy(writer);
    advance(changed, next);
    new CatalogFiles(backup).write(next);
    advance(next, next);
    committedAt = System.nanoTime();
  }

  /**
   * Whether to commit even an unchanged catalog. A clone of whole disks differs from the running
   * service only in that it does not know the catalogs that were written since.
   */
  boolean isRenewalDue() {
    return System.nanoTime() - committedAt >= RENEWAL_INTERVAL.toNanos();
  }

  private void advance(BackupCatalog stored, BackupCatalog next) throws IOException {
    Set<Long> now = folders.read();
    BackupState result =
        BackupState.update(
            requests,
            state ->
                isCurrent(stored, state)
                    ? state.withWritten(next.id()).changing(address, it -> it.at(stored.id(), now))
                    : state);
    if (!isCurrent(stored, result)) {
      throw new IOException("The target was forgotten meanwhile, or another distributor has it.");
    }
  }
}
