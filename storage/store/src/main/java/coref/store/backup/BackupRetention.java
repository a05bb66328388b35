package coref.store.backup;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Which points of a backup stay.
 *
 * @param points those whose log stays
 * @param whole those among them whose snapshot stays too. Each such keeps the segments that merges
 *     have replaced since, so they thin out with age
 */
public record BackupRetention(List<PointName> points, List<PointName> whole) {
  private static final long HOUR = Duration.ofHours(1).toMillis();
  private static final long DAY = Duration.ofDays(1).toMillis();

  /**
   * Keeps what a restore to any time of the period needs, but no bytes of the erasures that are
   * due. The period ends at the newest point, so nothing expires while backups fail.
   *
   * @param all the oldest first
   * @param hasSnapshot whether the snapshot of an epoch is still there
   * @param dueErasures a point goes unless at least so many erasures have left no byte in it
   */
  public static BackupRetention of(
      List<PointName> all, LongPredicate hasSnapshot, Duration period, long dueErasures) {
    PointName newest = all.get(all.size() - 1);
    long lastTooOld = lastBefore(period, all);
    List<PointName> points = new ArrayList<>();
    List<PointName> whole = new ArrayList<>();
    for (PointName point : all) {
      if (point.purged() < dueErasures) {
        continue;
      }
      if (hasSnapshot.test(point.epoch())
          && (whole.isEmpty() || staysWhole(point, whole.get(whole.size() - 1), newest))) {
        if (point.number() <= lastTooOld) {
          points.clear();
          whole.clear();
        }
        whole.add(point);
      }
      points.add(point);
    }
    return new BackupRetention(points, whole);
  }

  /**
   * All of this hour and the last do, the first of each hour of today and yesterday, and the first
   * of each day. So does the first after a purge, since no log leads to it.
   */
  private static boolean staysWhole(PointName point, PointName previous, PointName newest) {
    return point.purged() > previous.purged()
        || stepsBetween(point, newest, HOUR) <= 1
        || stepsBetween(previous, point, stepsBetween(point, newest, DAY) <= 1 ? HOUR : DAY) != 0;
  }

  /**
   * The number of the last point that is as old as the period, or -1. The time between two points
   * counts as half of the period at most, so one jump of a clock cannot expire all older ones.
   */
  private static long lastBefore(Duration period, List<PointName> all) {
    int at = all.size() - 1;
    for (long age = 0; age < period.toMillis() && at >= 0; at--) {
      long gap = at == 0 ? 0 : all.get(at).takenAt() - all.get(at - 1).takenAt();
      age += Math.max(0, Math.min(gap, period.toMillis() / 2));
    }
    return at < 0 ? -1 : all.get(at).number();
  }

  private static long stepsBetween(PointName earlier, PointName later, long millis) {
    return later.takenAt() / millis - earlier.takenAt() / millis;
  }
}
