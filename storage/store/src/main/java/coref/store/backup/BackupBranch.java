package coref.store.backup;

import coref.store.backup.BackupCatalog.CommitId;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The target of a service that has found its own target, the <em>trunk</em>, continued by a copy of
 * itself. It lies within the trunk, and is a target like any other. A note in the trunk says which
 * catalog that had when the branch began. See journal/branches-of-a-backup.md.
 */
public final class BackupBranch {
  private static final String NOTE = "branch.json";

  private static final String FOLDER = "/branch";

  private BackupBranch() {}

  public static String addressIn(String trunk) {
    return trunk + FOLDER;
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
    Optional<CommitId> forkedAt = readNote(trunk.target());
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

  /**
   * The mentions that are erased in the backup's trunks or branches, and not in the backup itself.
   * Nothing shows whether that was meant, or only tried on a clone.
   */
  public static SortedSet<String> erasedOnlyElsewhere(Backup backup) throws IOException {
    SortedSet<String> erased = new TreeSet<>();
    for (String address : relativesOf(backup.address())) {
      try {
        erased.addAll(erasuresIn(Backup.open(address)));
      } catch (BackupRefusedException e) {
        throw new BackupRefusedException(
            "The erasures that another copy of the service has backed up to %s cannot be read. %s To restore without them, pass --other-erasures ignore."
                .formatted(address, e.getMessage()),
            e);
      }
    }
    if (!erased.isEmpty()) {
      erased.removeAll(erasuresIn(backup));
    }
    return erased;
  }

  /**
   * When a trunk or a branch first took back a decision or some access that the backup itself has
   * not. The backup has all revocations only up to then.
   */
  public static Optional<Instant> firstRevokedOnlyElsewhere(Backup backup) throws IOException {
    Map<String, Instant> revoked = new HashMap<>();
    for (String address : relativesOf(backup.address())) {
      revoked.putAll(revocationsIn(Backup.open(address)));
    }
    if (!revoked.isEmpty()) {
      revoked.keySet().removeAll(revocationsIn(backup).keySet());
    }
    return revoked.values().stream().min(Comparator.naturalOrder());
  }

  private static Map<String, Instant> revocationsIn(Backup backup) throws IOException {
    Optional<PointName> newest = backup.catalog().newest();
    return newest.isEmpty()
        ? Map.of()
        : new AccessRestore(backup, backup.point(newest.get()).auditEnd())
            .revocations(backup.manifest(newest.get().epoch()).provenance());
  }

  private static List<String> relativesOf(String address) throws IOException {
    List<String> relatives = new ArrayList<>();
    for (String at = address; at.endsWith(FOLDER); ) {
      at = at.substring(0, at.length() - FOLDER.length());
      if (!hasNote(at)) {
        break;
      }
      relatives.add(at);
    }
    for (String at = address; hasNote(at) && hasBackup(addressIn(at)); at = addressIn(at)) {
      relatives.add(addressIn(at));
    }
    return relatives;
  }

  private static Set<String> erasuresIn(Backup backup) throws IOException {
    Optional<PointName> newest = backup.catalog().newest();
    return newest.isEmpty()
        ? Set.of()
        : new AccessRestore(backup, backup.point(newest.get()).auditEnd())
            .orders(backup.manifest(newest.get().epoch()).provenance())
            .erasures();
  }

  private static boolean hasNote(String address) throws IOException {
    return readNote(BackupTarget.at(address)).isPresent();
  }

  private static Optional<CommitId> readNote(BackupTarget trunk) throws IOException {
    try {
      return Optional.of(Backup.JSON.readValue(trunk.read(NOTE), CommitId.class));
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
