package coref.store.backup.writing;

import static java.util.stream.Collectors.toSet;

import coref.store.backup.Backup;
import coref.store.backup.BackupCatalog;
import coref.store.backup.BackupFiles;
import coref.store.backup.BackupFiles.NeededFile;
import coref.store.backup.BackupPoint;
import coref.store.backup.DamagedFileException;
import coref.store.backup.LogPiece;
import coref.store.backup.PointName;
import coref.store.snapshot.Manifest;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The files of a backup that neither its catalog nor the service's newest snapshot needs.
 *
 * <p>Delete them only if this distributor is confirmed to lead after they were found. They then
 * come from that snapshot or from older ones, so no later snapshot names them, and deleting them is
 * safe however late it happens.
 */
public final class BackupGarbage {
  private static final List<String> FOLDERS =
      List.of(PointName.FOLDER, Backup.MANIFESTS, LogPiece.FOLDER, Backup.MODELS, Backup.SEGMENTS);

  private final Backup backup;
  private final BackupCatalog kept;
  private final Manifest newest;
  private final Set<Long> keptPoints;
  private final Set<String> garbage = new HashSet<>();

  /** The hashes of names. The log is not among them: it stays as long as its point. */
  private final LongSet needed = new LongOpenHashSet();

  private final LongSet listed = new LongOpenHashSet();

  /** It fails unless every kept manifest can be read, since any segment might be needed then. */
  public BackupGarbage(Backup backup, BackupCatalog kept, Manifest newest) throws IOException {
    this.backup = backup;
    this.kept = kept;
    this.newest = newest;
    keptPoints = kept.points().stream().map(PointName::number).collect(toSet());
    kept.points().forEach(point -> needed.add(BackupInventory.hashOf(point.file())));
    keep(newest);
    for (long epoch : kept.snapshots()) {
      keep(backup.manifest(epoch));
    }
  }

  private void keep(Manifest snapshot) {
    BackupFiles.of(backup, snapshot).forEach(it -> needed.add(BackupInventory.hashOf(it.name())));
  }

  /** Adds the files that only this earlier catalog needs. It takes no listing. */
  public void addExpired(BackupCatalog earlier) throws IOException {
    for (PointName name : earlier.points()) {
      if (!keptPoints.contains(name.number())) {
        addWithItsFiles(name.file(), () -> logOf(backup.point(name)));
      }
    }
    for (long epoch : earlier.snapshots()) {
      if (!kept.snapshots().contains(epoch)) {
        addWithItsFiles(
            Backup.manifestFile(epoch), () -> BackupFiles.of(backup, backup.manifest(epoch)));
      }
    }
  }

  private List<NeededFile> logOf(BackupPoint point) {
    return Stream.concat(
            BackupFiles.of(backup, point.logSincePrevious()).stream(),
            BackupFiles.of(backup, point.waiting()).stream())
        .toList();
  }

  private interface NamedFiles {
    List<NeededFile> read() throws IOException;
  }

  private void addWithItsFiles(String name, NamedFiles files) throws IOException {
    add(name);
    try {
      files.read().forEach(file -> add(file.name()));
    } catch (DamagedFileException e) {
      // What it named is found among the leftovers.
    }
  }

  /**
   * Adds what interrupted backups and deletions have left. It lists the target, and takes only
   * names that this service can have written.
   *
   * @param lastPoint no backup has had a higher number
   */
  public void addLeftovers(long lastPoint) throws IOException {
    for (String folder : FOLDERS) {
      backup
          .target()
          .list(
              folder,
              (name, bytes) -> {
                listed.add(BackupInventory.hashOf(name));
                BackupFiles.ownName(name)
                    .filter(it -> LogPiece.pointOf(it) <= lastPoint)
                    .filter(it -> BackupFiles.epochOf(it) <= newest.epoch())
                    .ifPresent(own -> add(name));
                return true;
              });
    }
  }

  private void add(String name) {
    if (!needed.contains(BackupInventory.hashOf(name))
        && !keptPoints.contains(LogPiece.pointOf(name))) {
      garbage.add(name);
    }
  }

  /**
   * Fails if the listing lacked a file of the newest snapshot, and so may have lacked leftovers.
   */
  public void requireWholeListing() throws IOException {
    for (NeededFile file : BackupFiles.of(backup, newest)) {
      if (!listed.contains(BackupInventory.hashOf(file.name()))) {
        throw new IOException(
            "The target does not list %s, which was stored there. Back up again."
                .formatted(file.name()));
      }
    }
  }

  public void delete() throws IOException {
    backup.target().delete(List.copyOf(garbage));
  }
}
