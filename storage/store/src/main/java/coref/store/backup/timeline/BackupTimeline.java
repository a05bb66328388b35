package coref.store.backup.timeline;

import coref.store.backup.Backup;
import coref.store.backup.BackupCatalog;
import coref.store.backup.BackupPoint;
import coref.store.backup.BackupPoint.PublishedCut;
import coref.store.backup.BackupRefusedException;
import coref.store.backup.DamagedFileException;
import coref.store.backup.LogPiece;
import coref.store.backup.PointName;
import coref.store.log.Cut;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the snapshot and the log, without gaps, that lead to the last epoch published by a time.
 */
record BackupTimeline(Backup backup, BackupCatalog catalog, PointName newest) {
  RestorePlan planFor(long time) throws IOException {
    if (time > newest.takenAt()) {
      throw new BackupRefusedException(
          "The backup goes only up to %s. Give that time or an earlier one, or none for all that it holds."
              .formatted(Instant.ofEpochMilli(newest.takenAt())));
    }
    List<PointName> all = catalog.points();
    int count = countPublishedBy(time);
    int base = count - 1;
    while (base >= 0 && !catalog.snapshots().contains(all.get(base).epoch())) {
      base--;
    }
    if (base < 0) {
      throw new BackupRefusedException(
          "The backup goes back only to %s."
              .formatted(Instant.ofEpochMilli(firstSnapshotFrom(all.get(0)))));
    }
    List<LogPiece> log = new ArrayList<>();
    BackupPoint last = backup.point(all.get(base));
    for (PointName name : all.subList(base + 1, count)) {
      BackupPoint point = backup.point(name);
      log.addAll(logUpTo(point.name().epoch(), last, point));
      last = point;
    }
    PublishedCut reached = last.ownEpoch();
    if (count < all.size()) {
      BackupPoint next = backup.point(all.get(count));
      reached = lastPublishedBy(time, last, next);
      if (reached.epoch() > last.name().epoch()) {
        for (LogPiece piece : logUpTo(reached.epoch(), last, next)) {
          piece.within(reached.cut()).ifPresent(log::add);
        }
      }
    } else if (!isKnownToBeLast(last, time)) {
      throw gap(reached.publishedAt(), newest.takenAt());
    }
    if (reached.lastSalvage() > all.get(base).epoch()) {
      // The log does not tell what a salvage has given up.
      throw gap(firstSnapshotFrom(all.get(base)), firstSnapshotFrom(all.get(base + 1)));
    }
    return new RestorePlan(backup.address(), all.get(base), log, newest, time, reached);
  }

  /** How many of the points have a snapshot that was published by then. */
  private int countPublishedBy(long time) throws IOException {
    List<PointName> all = catalog.points();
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

  /**
   * Whether the point alone shows that its snapshot was the last by then. An epoch gets its time
   * before it is served, so if mentions were waiting, the next may bear a time before the point's.
   */
  private static boolean isKnownToBeLast(BackupPoint point, long time) {
    long takenAt = point.name().takenAt();
    return time == point.ownEpoch().publishedAt()
        || time == takenAt
        || (time < takenAt && point.waiting().isEmpty());
  }

  /** For a time between the snapshots of two neighbouring points. */
  private PublishedCut lastPublishedBy(long time, BackupPoint last, BackupPoint next)
      throws IOException {
    int count = (int) next.epochs().stream().takeWhile(it -> it.publishedAt() <= time).count();
    PublishedCut reached = count == 0 ? last.ownEpoch() : next.epochs().get(count - 1);
    PublishedCut following = next.epochs().get(count);
    boolean isCertain =
        following.epoch() == reached.epoch() + 1
            || time == reached.publishedAt()
            || (count == 0 && isKnownToBeLast(last, time));
    if (!isCertain) {
      var unused = logUpTo(following.epoch(), last, next);
    }
    return reached;
  }

  /**
   * The log of a point, if it can be replayed up to that epoch. Between strangers under one id the
   * order of arrival decides, so the epoch of each mention has to be known.
   */
  private List<LogPiece> logUpTo(long epoch, BackupPoint previous, BackupPoint point)
      throws IOException {
    // Cuts leave out trimmed streams, so they can be compared only if the log was held.
    List<LogPiece> log = logBetween(previous, point);
    PublishedCut known = previous.ownEpoch();
    for (PublishedCut next : point.epochs()) {
      boolean skipsCuts =
          next.epoch() > known.epoch() + 1 && next.cut().mentionsSince(known.cut()) > 0;
      if (next.epoch() <= epoch && (skipsCuts || hasVanishedEntries(next.cut(), previous, point))) {
        throw gap(known.publishedAt(), firstSnapshotFrom(point.name()));
      }
      known = next;
    }
    return log;
  }

  /** Whether a cut between two points has entries of a stream that was lost before the second. */
  private static boolean hasVanishedEntries(Cut cut, BackupPoint previous, BackupPoint point) {
    Cut before = previous.ownEpoch().cut();
    Cut after = point.ownEpoch().cut();
    return cut.streams().keySet().stream()
        .anyMatch(
            it -> cut.of(it).entries() > Math.max(before.of(it).entries(), after.of(it).entries()));
  }

  /** The log of a point, if it leads there from exactly the other's snapshot. */
  private List<LogPiece> logBetween(BackupPoint previous, BackupPoint point) throws IOException {
    long number = point.name().number();
    List<LogPiece> needed =
        LogPiece.between(number, previous.ownEpoch().cut(), point.ownEpoch().cut());
    if (catalog.withoutLog().contains(number) || !needed.equals(point.logSincePrevious())) {
      throw gap(previous.ownEpoch().publishedAt(), firstSnapshotFrom(point.name()));
    }
    return needed;
  }

  /** When the first snapshot was published that is kept for this point or a later one. */
  private long firstSnapshotFrom(PointName point) throws IOException {
    PointName whole =
        catalog.wholePoints().stream()
            .filter(it -> it.number() >= point.number())
            .findFirst()
            .orElseThrow(
                () -> DamagedFileException.absent(Backup.manifestFile(newest.epoch()), null));
    return backup.point(whole).ownEpoch().publishedAt();
  }

  private static BackupRefusedException gap(long from, long to) {
    return new BackupRefusedException(
        "The backup cannot tell what the service held between %s and %s. Give one of these two times."
            .formatted(Instant.ofEpochMilli(from), Instant.ofEpochMilli(to)));
  }
}
