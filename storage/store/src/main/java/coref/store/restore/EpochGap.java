package coref.store.restore;

import coref.store.snapshot.EpochNumbers;
import java.time.Duration;

/**
 * How many epoch numbers a restore skips, so that it uses none that the lost service has used. That
 * service cannot be asked, but its rate of epochs is limited: to one a second, after a burst. See
 * journal/epochs-after-a-restore.md.
 */
public final class EpochGap {
  /** Ten bursts of the distributor's rate limit. It also covers a clock that is a day behind. */
  public static final long MARGIN = 100_000;

  /**
   * An export that is still new may be restored twice in quick succession, and the first of those
   * services runs in its burst. So each second of this time counts as several epochs.
   */
  private static final Duration NEW_EXPORT = Duration.ofDays(1);

  private static final int EXTRA_EPOCHS_PER_SECOND = 9;

  private EpochGap() {}

  /**
   * The last number that may have been used. A wrong clock cannot make it take more than half of
   * those that are left.
   *
   * @param age the time since the exported epoch was published
   */
  public static long lastPossiblyUsed(long exportedEpoch, Duration age) {
    long seconds = Math.max(0, age.toSeconds());
    long gap =
        MARGIN + seconds + EXTRA_EPOCHS_PER_SECOND * Math.min(seconds, NEW_EXPORT.toSeconds());
    long left = Math.max(0, EpochNumbers.LAST_FOR_MENTIONS - exportedEpoch);
    return exportedEpoch + Math.min(gap, left / 2);
  }
}
