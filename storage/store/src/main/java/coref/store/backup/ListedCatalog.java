package coref.store.backup;

import static java.util.stream.Collectors.toSet;

import coref.store.backup.AccessArchive.RecordRange;
import coref.store.backup.BackupCatalog.CommitId;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Makes a catalog from the names of a target's files. That is how a backup of format 1 is read, and
 * how a check replaces a catalog of which both copies are lost.
 */
public final class ListedCatalog {
  private ListedCatalog() {}

  /** It has no parent. */
  public static BackupCatalog of(Backup backup) throws IOException {
    List<PointName> points =
        backup.names(PointName.FOLDER).stream()
            .flatMap(file -> PointName.parse(file).stream())
            .sorted(Comparator.comparingLong(PointName::number))
            .toList();
    Set<Long> manifests = manifestsIn(backup);
    return new BackupCatalog(
        backup.owner(),
        new CommitId(0, new CatalogFiles(backup).lastListed()),
        null,
        points,
        points.stream().map(PointName::epoch).filter(manifests::contains).collect(toSet()),
        Set.of(),
        accessIn(backup),
        /* keepSeconds= */ 0,
        List.of());
  }

  /** A manifest is written just before its point, so it shows that the newest point is missing. */
  public static void requireNoLaterSnapshot(Backup backup, PointName newest) throws IOException {
    for (long epoch : manifestsIn(backup)) {
      if (epoch > newest.epoch()) {
        throw new BackupRefusedException(
            "The backup has %s, but its file in %s is missing. Put that back, or remove the manifest to restore the earlier backup of %s."
                .formatted(
                    Backup.manifestFile(epoch),
                    PointName.FOLDER,
                    Instant.ofEpochMilli(newest.takenAt())));
      }
    }
  }

  private static Set<Long> manifestsIn(Backup backup) throws IOException {
    return backup.names(Backup.MANIFESTS).stream().map(BackupFiles::epochOf).collect(toSet());
  }

  /** The longest files that follow each other, with the name of a missing file for each gap. */
  private static List<RecordRange> accessIn(Backup backup) throws IOException {
    SortedMap<Long, Long> ends = new TreeMap<>();
    backup.names(AccessArchive.FOLDER).stream()
        .flatMap(file -> RecordRange.parse(file).stream())
        .forEach(range -> ends.merge(range.first(), range.end(), Math::max));
    List<RecordRange> ranges = new ArrayList<>();
    long reached = 0;
    for (var file : ends.entrySet()) {
      if (file.getKey() > reached) {
        ranges.add(new RecordRange(reached, file.getKey()));
      }
      if (file.getKey() >= reached) {
        reached = file.getValue();
        ranges.add(new RecordRange(file.getKey(), reached));
      }
    }
    long end = ends.values().stream().reduce(reached, Math::max);
    if (end > reached) {
      ranges.add(new RecordRange(reached, end));
    }
    return ranges;
  }
}
