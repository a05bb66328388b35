package coref.store.snapshot;

import java.io.IOException;
import java.time.Duration;
import java.util.Set;

/**
 * The epochs that are being exported, and so have to outlast the retention. Gateways renew a lease,
 * and the distributor counts for how long none has. The count is stored with the lease, so the next
 * distributor goes on from it, and no two clocks are compared. See journal/export-leases.md.
 */
public interface EpochLeases {
  /** How often a lease has to be renewed. */
  Duration RENEWAL_INTERVAL = Duration.ofSeconds(3);

  /** The idle time of a lease that was renewed since it was last {@linkplain #age aged}. */
  long RENEWED = -1;

  /**
   * Takes or renews the lease. It writes nothing if another renewal has not been noticed yet.
   *
   * @return whether the epoch is still retained. If so, it stays while the lease stands, even if a
   *     collector was about to retire it
   */
  boolean renew(long epoch) throws IOException;

  /**
   * Counts more idle time for each lease, and ends those that have passed the limit.
   *
   * @return the epochs of the other leases
   */
  Set<Long> age(long elapsedNanos, long limitNanos) throws IOException;

  /** A renewal may have come at the very end of the elapsed time, so none of that counts. */
  static long idleAfter(long idleNanos, long elapsedNanos) {
    return idleNanos == RENEWED ? 0 : idleNanos + elapsedNanos;
  }
}
