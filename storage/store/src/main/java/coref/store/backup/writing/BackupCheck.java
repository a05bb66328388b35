package coref.store.backup.writing;

import coref.store.backup.Backup;
import coref.store.backup.BackupCatalog;
import coref.store.backup.BackupFiles;
import coref.store.backup.BackupFiles.NeededFile;
import coref.store.backup.BackupPoint;
import coref.store.backup.DamagedFileException;
import coref.store.backup.PointName;
import coref.store.snapshot.Manifest;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Looks for missing and damaged files among those that only earlier backups need. The service no
 * longer has these, so they cannot be copied again.
 */
public final class BackupCheck {
  /** Hears that a file was read. */
  public interface Progress {
    void onFile(long bytes) throws IOException;
  }

  private final Backup backup;
  private final BackupInventory trusted;
  private final Progress progress;
  private final List<String> findings = new ArrayList<>();

  /** The hashes of names. Most segments belong to several snapshots. */
  private final LongSet intact = new LongOpenHashSet();

  private BackupCatalog sound;

  /** Files that are in the inventory are not read. */
  public BackupCheck(Backup backup, BackupInventory trusted, Progress progress) {
    this.backup = backup;
    this.trusted = trusted;
    this.progress = progress;
  }

  /**
   * Returns the catalog without the points, snapshots and logs that cannot be restored.
   *
   * @param newest the snapshot of the catalog's last point, whose files were just seen to
   */
  public BackupCatalog run(BackupCatalog catalog, Manifest newest) throws IOException {
    sound = catalog;
    BackupFiles.of(backup, newest).forEach(it -> intact.add(BackupInventory.hashOf(it.name())));
    List<PointName> points = catalog.points();
    for (int at = 0; at < points.size(); at++) {
      PointName previous = at == 0 ? null : points.get(at - 1);
      try {
        checkLog(previous, backup.point(points.get(at)));
      } catch (DamagedFileException e) {
        if (at + 1 == points.size()) {
          throw e;
        }
        dropPoint(previous, points.get(at), points.get(at + 1), e);
      }
    }
    Set<Long> epochs = new HashSet<>(Set.of(newest.epoch()));
    for (PointName point : sound.wholePoints()) {
      if (epochs.add(point.epoch())) {
        checkSnapshot(point);
      }
    }
    return sound;
  }

  /**
   * For each part that {@link #run} has left out, a file that it lacks, and the times it serves.
   */
  public List<String> findings() {
    return findings;
  }

  private void dropPoint(
      PointName previous, PointName point, PointName next, DamagedFileException cause) {
    sound = sound.minus(point);
    boolean isRedundant = (previous == null ? next : previous).epoch() == point.epoch();
    if (!isRedundant) {
      sound = sound.minusLogOf(next);
      report(cause, previous == null ? point : previous, next);
    }
  }

  /** Nothing is replayed before the first point. */
  private void checkLog(PointName previous, BackupPoint point) throws IOException {
    try {
      if (previous != null && !sound.withoutLog().contains(point.name().number())) {
        verify(BackupFiles.of(backup, point.logSincePrevious()));
      }
    } catch (DamagedFileException e) {
      sound = sound.minusLogOf(point.name());
      report(e, previous, point.name());
    }
  }

  private void checkSnapshot(PointName point) throws IOException {
    try {
      verify(BackupFiles.of(backup, backup.manifest(point.epoch())));
    } catch (DamagedFileException e) {
      sound = sound.minusSnapshot(point.epoch());
      findings.add(
          "%s The snapshot of %s needs it."
              .formatted(e.getMessage(), Instant.ofEpochMilli(point.takenAt())));
    }
  }

  private void verify(List<NeededFile> files) throws IOException {
    for (NeededFile file : files) {
      long hash = BackupInventory.hashOf(file.name());
      if (!intact.contains(hash) && !trusted.has(file)) {
        file.verifier().verify();
        intact.add(hash);
        progress.onFile(Math.max(1, file.bytes()));
      }
    }
  }

  private void report(DamagedFileException cause, PointName from, PointName to) {
    findings.add(
        "%s Times between %s and %s need it."
            .formatted(
                cause.getMessage(),
                Instant.ofEpochMilli(from.takenAt()),
                Instant.ofEpochMilli(to.takenAt())));
  }
}
