package coref.replication.replicas.folder;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Decides whether a bookie can take replicas of a lost one's blobs. A blob that waits still has
 * two. But disks that re-replication has filled would stop the epochs, and with them all
 * compaction.
 *
 * <p>Gateways have promised most of the free space to the mentions that they acknowledged, and
 * promise less as it shrinks. So on a nearly full disk re-replication takes a fifth, and then waits
 * until those mentions have had their epoch.
 */
final class ReReplicationThrottle {
  /** No backlog needs more. */
  static final long AMPLE_FREE_BYTES = 3L << 30;

  /** For small epochs, and for the compaction that makes more. */
  static final long MIN_FREE_BYTES = 512 << 20;

  /** Two large epochs. */
  static final Duration PAUSE = Duration.ofMinutes(3);

  private static final double PROMISED = 0.8;

  private final LongSupplier freeBytes;
  private final LongSupplier clock;
  private long mark;
  private long markedAt;

  /** The room is in bytes. The clock is monotonic, in nanoseconds. */
  ReReplicationThrottle(LongSupplier freeBytes, LongSupplier clock) {
    this.freeBytes = freeBytes;
    this.clock = clock;
    this.markedAt = clock.getAsLong();
  }

  synchronized boolean admitsBlob() {
    long left = freeBytes.getAsLong();
    long now = clock.getAsLong();
    if (left > mark || now - markedAt >= PAUSE.toNanos()) {
      mark = left;
      markedAt = now;
    }
    return left >= Math.max(MIN_FREE_BYTES, Math.min(AMPLE_FREE_BYTES, PROMISED * mark));
  }
}
