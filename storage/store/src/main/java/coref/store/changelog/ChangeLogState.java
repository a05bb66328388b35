package coref.store.changelog;

import coref.dataflow.Counters;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Which epochs the log of changed mentions covers. Each epoch hands it on to the next.
 *
 * <p>Days are counted, and not computed from dates. So a clock that jumps ahead by a year expires
 * only one day of the log.
 *
 * @param since every epoch after this one is in the log
 * @param lastReplacement the last epoch that revised or erased a mention. Later snapshots have
 *     every body that this epoch's has
 * @param dayStarts the epoch that was the newest when each of the kept days began, oldest first
 * @param dayStartedAt when the last of those days began, in milliseconds since 1970
 * @param expired the rows of the epochs before this one are to be deleted
 * @param deleted the rows of the epochs before this one have been deleted
 * @param totals how many changes of each kind all epochs have made. Only differences mean anything
 */
public record ChangeLogState(
    long since,
    long lastReplacement,
    List<Long> dayStarts,
    long dayStartedAt,
    long expired,
    long deleted,
    Map<String, Long> totals) {
  public static final int KEPT_DAYS = 30;

  /** A counter: the passes that left their changes out of the log. */
  public static final String UNLOGGED = "change_log_skipped";

  /** A counter: the shards that still have expired rows. */
  public static final String EXPIRED_LEFT = "change_log_expired_left";

  /** A counter: the mentions whose body was replaced or erased. */
  public static final String REPLACED = "change_log_replaced";

  /** The counters whose names begin so are added to the totals, under the rest of their names. */
  public static final String TOTAL = "change_log_total_";

  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  /** An empty log, which begins after this epoch. */
  public static ChangeLogState beginningAfter(long epoch) {
    return new ChangeLogState(epoch, epoch, List.of(), 0, 0, 0, Map.of());
  }

  /** The next epoch deletes the rows of those before this one. It is 0 if none are left. */
  public long firstEpochToKeep() {
    return deleted < expired ? expired : 0;
  }

  /** Whether {@link #after} reads the counter. */
  public static boolean reads(String counter) {
    return counter.startsWith("change_log_");
  }

  /**
   * That of the next epoch, which has these counters.
   *
   * @param replacesRecord whether mentions were changed before the epoch's stages could see them
   */
  public ChangeLogState after(long epoch, Counters counters, boolean replacesRecord, long now) {
    boolean newDay = dayStarts.isEmpty() || Math.abs(now - dayStartedAt) >= DAY_MILLIS;
    List<Long> starts = new ArrayList<>(dayStarts);
    if (newDay) {
      starts.add(epoch - 1);
    }
    long firstKept = starts.size() > KEPT_DAYS ? starts.remove(0) : expired;
    boolean logged = counters.get(UNLOGGED) == 0 && !replacesRecord;
    return new ChangeLogState(
        logged ? Math.max(since, firstKept) : epoch,
        counters.get(REPLACED) > 0 ? epoch : lastReplacement,
        starts,
        newDay ? now : dayStartedAt,
        firstKept,
        counters.get(EXPIRED_LEFT) == 0 ? expired : deleted,
        totalsWith(counters));
  }

  private Map<String, Long> totalsWith(Counters counters) {
    Map<String, Long> sums = new TreeMap<>(totals);
    counters
        .sums()
        .forEach(
            (name, count) -> {
              if (name.startsWith(TOTAL)) {
                sums.merge(name.substring(TOTAL.length()), count, Long::sum);
              }
            });
    return sums;
  }
}
