package coref.store.backup;

import static java.util.stream.Collectors.toSet;

import coref.store.backup.AccessArchive.RecordRange;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The root of a backup. A file belongs to the backup only if the catalog leads to it, so a missing
 * file or an incomplete listing never passes for a smaller backup.
 *
 * @param owner as in the {@link BackupMarker}
 * @param parent the catalog that this one has replaced
 * @param points the completed backups, the oldest first
 * @param snapshots the epochs whose manifests, segments and models are kept
 * @param withoutLog the numbers of points whose log was given up, or whose predecessor was
 * @param access the files of the {@link AccessArchive}, in order and without gaps
 * @param keepSeconds for how long its points were to be kept, or 0 if that is not known
 * @param otherTargets the addresses of the service's other backups
 */
public record BackupCatalog(
    String owner,
    CommitId id,
    CommitId parent,
    List<PointName> points,
    Set<Long> snapshots,
    Set<Long> withoutLog,
    List<RecordRange> access,
    long keepSeconds,
    List<String> otherTargets) {
  public BackupCatalog {
    otherTargets = otherTargets == null ? List.of() : otherTargets;
  }

  /**
   * Names one version of a catalog.
   *
   * @param writer drawn at random by each process for each target
   * @param sequence one above the parent's
   */
  public record CommitId(long writer, long sequence) {}

  public Optional<PointName> newest() {
    return points.isEmpty() ? Optional.empty() : Optional.of(points.get(points.size() - 1));
  }

  /** The points whose snapshot is kept. The others are reached through the log. */
  public List<PointName> wholePoints() {
    return points.stream().filter(point -> snapshots.contains(point.epoch())).toList();
  }

  /** With a new point, and its snapshot. */
  public BackupCatalog plus(PointName point) {
    return with(
        Stream.concat(points.stream(), Stream.of(point)).toList(),
        Stream.concat(snapshots.stream(), Stream.of(point.epoch())).collect(toSet()),
        withoutLog);
  }

  /** With only these of its points and snapshots. */
  public BackupCatalog retaining(BackupRetention kept) {
    Set<Long> numbers = kept.points().stream().map(PointName::number).collect(toSet());
    return with(
        kept.points(),
        kept.whole().stream().map(PointName::epoch).collect(toSet()),
        withoutLog.stream().filter(numbers::contains).collect(toSet()));
  }

  public BackupCatalog minus(PointName point) {
    return retaining(
        new BackupRetention(
            points.stream().filter(it -> !it.equals(point)).toList(),
            wholePoints().stream().filter(it -> !it.equals(point)).toList()));
  }

  public BackupCatalog minusSnapshot(long epoch) {
    return with(points, snapshots.stream().filter(it -> it != epoch).collect(toSet()), withoutLog);
  }

  public BackupCatalog minusLogOf(PointName point) {
    Set<Long> numbers = new HashSet<>(withoutLog);
    numbers.add(point.number());
    return with(points, snapshots, numbers);
  }

  public BackupCatalog withPointsOf(BackupCatalog other) {
    return with(other.points, other.snapshots, other.withoutLog);
  }

  private BackupCatalog with(List<PointName> kept, Set<Long> epochs, Set<Long> numbers) {
    return new BackupCatalog(
        owner, id, parent, kept, epochs, numbers, access, keepSeconds, otherTargets);
  }

  public BackupCatalog withAccess(List<RecordRange> ranges) {
    return new BackupCatalog(
        owner, id, parent, points, snapshots, withoutLog, ranges, keepSeconds, otherTargets);
  }

  public BackupCatalog withOwner(String other) {
    return new BackupCatalog(
        other, id, parent, points, snapshots, withoutLog, access, keepSeconds, otherTargets);
  }

  public BackupCatalog withSettings(long seconds, List<String> others) {
    return new BackupCatalog(
        owner, id, parent, points, snapshots, withoutLog, access, seconds, others);
  }

  /** The same contents, as the next version. */
  public BackupCatalog committedBy(long writer) {
    return new BackupCatalog(
        owner,
        new CommitId(writer, id.sequence + 1),
        id,
        points,
        snapshots,
        withoutLog,
        access,
        keepSeconds,
        otherTargets);
  }
}
