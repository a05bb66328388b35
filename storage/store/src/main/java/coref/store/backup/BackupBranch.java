package coref.store.backup;

import coref.store.backup.BackupCatalog.CommitId;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Optional;

/**
 * The target of a service that has found its own target, the <em>trunk</em>, continued by a copy of
 * itself. It lies within the trunk, and is a target like any other. A note in the trunk says which
 * catalog that had when the branch began. See journal/branches-of-a-backup.md.
 */
public final class BackupBranch {
  private static final String NOTE = "branch.json";

  private BackupBranch() {}

  public static String addressIn(String trunk) {
    return trunk + "/branch";
  }

  /** Leaves the note, unless the trunk has one. */
  public static void begin(String address) throws IOException {
    Backup trunk = Backup.open(address);
    trunk.target().putFirst(NOTE, Backup.JSON.writeValueAsBytes(trunk.catalog().id()));
  }

  /**
   * The backup that a restore of this address means. A running service renews its catalog every
   * half minute, so an unchanged trunk shows that only the branch has gone on.
   *
   * @throws BackupRefusedException if both have gone on
   */
  public static Backup lastContinued(String address) throws IOException {
    Backup trunk = Backup.open(address);
    Optional<CommitId> forkedAt = readNote(trunk);
    if (forkedAt.isEmpty() || !hasBackup(addressIn(address))) {
      return trunk;
    }
    if (!forkedAt.get().equals(trunk.catalog().id())) {
      throw new BackupRefusedException(
          "Two copies of a service have backed up to %s side by side. Restore the one that came second as %s, or the other with --ignore-branch. Nothing was changed."
              .formatted(address, addressIn(address)));
    }
    return lastContinued(addressIn(address));
  }

  private static Optional<CommitId> readNote(Backup trunk) throws IOException {
    try {
      return Optional.of(Backup.JSON.readValue(trunk.target().read(NOTE), CommitId.class));
    } catch (NoSuchFileException e) {
      return Optional.empty();
    }
  }

  private static boolean hasBackup(String address) throws IOException {
    try {
      return Backup.find(address, BackupTarget.at(address)).catalog().newest().isPresent();
    } catch (DamagedFileException e) {
      if (e.isAbsent()) {
        return false;
      }
      throw e;
    }
  }
}
