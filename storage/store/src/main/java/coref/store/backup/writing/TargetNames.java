package coref.store.backup.writing;

import coref.store.backup.Backup;
import coref.store.backup.BackupRefusedException;
import coref.store.backup.BackupState;
import coref.store.backup.BackupTarget;
import coref.store.backup.CatalogFiles;
import coref.store.backup.TargetState;
import coref.store.snapshot.OperatorRequests;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Optional;

/**
 * Keeps each backup under one address. Under two, each run would take the other's new files for
 * leftovers. A backup is known by its {@linkplain Backup#owner owner}, which every mount shows.
 */
record TargetNames(OperatorRequests requests) {
  /**
   * Records that the backup's owner is at its address. It fails if another target is the same
   * folder.
   *
   * @return false if another target has that owner, so that this one is a copy, or was moved
   */
  boolean register(Backup backup) throws IOException {
    BackupState result =
        BackupState.update(
            requests,
            state ->
                otherAddress(backup, state).isPresent()
                    ? state
                    : state.changing(backup.address(), it -> it.withOwner(backup.owner())));
    Optional<String> other = otherAddress(backup, result);
    if (other.isPresent() && isSameFolder(backup.target(), BackupTarget.at(other.get()))) {
      throw new BackupRefusedException(
          "%s is the same folder as the target %s. Use that name, or `--forget` it first. Nothing was changed."
              .formatted(backup.address(), other.get()));
    }
    return other.isEmpty();
  }

  private static Optional<String> otherAddress(Backup backup, BackupState state) {
    return state.targets().stream()
        .filter(it -> it.isInUse() && backup.owner().equals(it.owner()))
        .map(TargetState::address)
        .filter(it -> !it.equals(backup.address()))
        .findFirst();
  }

  /** A fresh copy has the same files, so only a new one can tell. */
  private static boolean isSameFolder(BackupTarget one, BackupTarget other) throws IOException {
    String probe = CatalogFiles.newTemporaryName();
    one.put(probe, new byte[0]);
    try {
      // If it is gone, a commit under the other name has deleted it.
      return has(other, probe) || !has(one, probe);
    } finally {
      one.delete(List.of(probe));
    }
  }

  private static boolean has(BackupTarget target, String name) throws IOException {
    try {
      var unused = target.read(name);
      return true;
    } catch (NoSuchFileException e) {
      return false;
    }
  }
}
