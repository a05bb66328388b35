package coref.store.backup;

import coref.store.log.Cut;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * What a restore takes from a backup: one snapshot, and the log that is replayed on it.
 *
 * @param newest the backup's last point
 * @param time the moment that was asked for, in milliseconds since 1970, or {@link #NEWEST}
 */
public record RestorePlan(
    String address, PointName base, List<LogPiece> log, PointName newest, long time) {
  public static final long NEWEST = Long.MAX_VALUE;

  /**
   * The mentions and decisions of the last snapshot that was published by that time, and what else
   * the last backup until then holds. It is refused if the backup cannot give exactly those.
   */
  public static RestorePlan of(Backup backup, long time) throws IOException {
    List<PointName> all = backup.points();
    List<PointName> whole = backup.wholeAmong(all);
    if (all.isEmpty()) {
      throw new BackupRefusedException(
          "No backup in %s was ever completed.".formatted(backup.address()));
    }
    PointName newest = all.get(all.size() - 1);
    int count = countPublishedBy(time, all, backup);
    if (count == 0) {
      throw new BackupRefusedException(
          "The backup goes back only to %s.".formatted(publishedAt(all.get(0), backup)));
    }
    PointName last = all.get(count - 1);
    PointName base =
        lastOf(whole, point -> point.number() <= last.number())
            .orElseThrow(
                () -> BackupRefusedException.damaged(Backup.manifestFile(last.epoch()), null));
    List<LogPiece> log = new ArrayList<>();
    for (int at = all.indexOf(base) + 1; at < count; at++) {
      List<LogPiece> pieces = backup.point(all.get(at)).logSincePrevious();
      if (pieces == null) {
        PointName next =
            whole.stream()
                .filter(point -> point.number() > last.number())
                .findFirst()
                .orElse(newest);
        throw gap(publishedAt(all.get(at - 1), backup), publishedAt(next, backup));
      }
      log.addAll(pieces);
    }
    if (count < all.size() && time > last.takenAt()) {
      log.addAll(logUntil(time, backup.point(last).ownEpoch(), backup.point(all.get(count))));
    }
    Optional<PointName> taken = lastOf(all.subList(0, count), point -> point.takenAt() <= time);
    if (taken.isPresent()) {
      Cut held = backup.point(base).ownEpoch().cut();
      backup.point(taken.get()).waiting().stream()
          .filter(it -> it.end() > held.of(it.stream()).entries())
          .forEach(log::add);
    }
    return new RestorePlan(backup.address(), base, log, newest, time);
  }

  /** How many of the points have a snapshot that was published by then. */
  private static int countPublishedBy(long time, List<PointName> all, Backup backup)
      throws IOException {
    int count = 0;
    for (PointName point : all) {
      boolean isKnown =
          point.takenAt() <= time || (count > 0 && all.get(count - 1).epoch() == point.epoch());
      if (!isKnown && backup.point(point).ownEpoch().publishedAt() > time) {
        break;
      }
      count++;
    }
    return count;
  }

  /** What the epochs after {@code from} had taken up by a time before the next point's snapshot. */
  private static List<LogPiece> logUntil(long time, BackupPoint.PublishedCut from, BackupPoint next)
      throws IOException {
    int count = (int) next.epochs().stream().takeWhile(it -> it.publishedAt() <= time).count();
    BackupPoint.PublishedCut reached = count == 0 ? from : next.epochs().get(count - 1);
    BackupPoint.PublishedCut following = next.epochs().get(count);
    boolean isLastByThen =
        following.epoch() == reached.epoch() + 1 || time == reached.publishedAt();
    if (count == 0 && isLastByThen) {
      return List.of();
    }
    if (next.logSincePrevious() == null) {
      throw gap(
          Instant.ofEpochMilli(from.publishedAt()),
          Instant.ofEpochMilli(next.ownEpoch().publishedAt()));
    }
    if (!isLastByThen && following.cut().mentionsSince(reached.cut()) > 0) {
      throw gap(
          Instant.ofEpochMilli(reached.publishedAt()),
          Instant.ofEpochMilli(following.publishedAt()));
    }
    return next.logSincePrevious().stream()
        .flatMap(piece -> piece.within(reached.cut()).stream())
        .toList();
  }

  private static Optional<PointName> lastOf(List<PointName> points, Predicate<PointName> wanted) {
    return points.stream().filter(wanted).max(Comparator.comparingLong(PointName::number));
  }

  private static Instant publishedAt(PointName point, Backup backup) throws IOException {
    return Instant.ofEpochMilli(backup.point(point).ownEpoch().publishedAt());
  }

  private static BackupRefusedException gap(Instant from, Instant to) {
    return new BackupRefusedException(
        "The backup cannot tell what the service held between %s and %s. Give one of these two times."
            .formatted(from, to));
  }

  public byte[] toBytes() throws IOException {
    return Backup.JSON.writeValueAsBytes(this);
  }

  public static RestorePlan fromBytes(byte[] bytes) throws IOException {
    return Backup.JSON.readValue(bytes, RestorePlan.class);
  }
}
