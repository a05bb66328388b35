package coref.store.snapshot;

import coref.inference.dataflow.Counters;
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

  /** That of a snapshot. An empty one, or one of an older version, begins a log. */
  public static ChangeLogState of(Manifest snapshot) {
    ChangeLogState stored = snapshot.provenance().changeLog();
    return stored != null
        ? stored
        : new ChangeLogState(snapshot.epoch(), snapshot.epoch(), List.of(), 0, 0, 0, Map.of());
  }

  /** Whether {@link #after} reads the counter. */
  public static boolean reads(String counter) {
    return counter.startsWith("change_log_");
  }

  /** That of the epoch which was built on {@code base}, with these counters. */
  public static ChangeLogState after(Manifest base, Counters counters, long now) {
    ChangeLogState before = of(base);
    long epoch = base.epoch() + 1;
    boolean newDay =
        before.dayStarts.isEmpty() || Math.abs(now - before.dayStartedAt) >= DAY_MILLIS;
    List<Long> dayStarts = new ArrayList<>(before.dayStarts);
    if (newDay) {
      dayStarts.add(base.epoch());
    }
    long expired = dayStarts.size() > KEPT_DAYS ? dayStarts.remove(0) : before.expired;
    boolean logged = counters.get(UNLOGGED) == 0 && !replacesRecord(base.provenance(), epoch);
    return new ChangeLogState(
        logged ? Math.max(before.since, expired) : epoch,
        counters.get(REPLACED) > 0 ? epoch : before.lastReplacement,
        dayStarts,
        newDay ? now : before.dayStartedAt,
        expired,
        counters.get(EXPIRED_LEFT) == 0 ? before.expired : before.deleted,
        before.totalsWith(counters));
  }

  /** A restore or a salvage changes mentions before the epoch's stages can see them. */
  private static boolean replacesRecord(Provenance provenance, long epoch) {
    return (provenance.restore() != null && provenance.restore().epoch() == epoch)
        || (provenance.salvage() != null && provenance.salvage().epoch() == epoch);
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
