package coref.replication.replicas.store;

import coref.replication.replicas.DerivedCopies;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Decides how many copies derived tables have by default: three, however full the disks are. The
 * third lies in the room that a rebuild or a refit needs for its new tables, so it gives way to one
 * that could not run otherwise. See journal/a-third-copy-in-the-reserve.md. Thread-safe.
 */
final class ThirdCopyLoan {
  /** By then the tables that the work has replaced are deleted, and the copies fit again. */
  static final Duration RETURN_DELAY = Duration.ofSeconds(75);

  private final LongSupplier clock;
  private boolean isLent;
  private long neededAt;

  /**
   * @param stored what the last distributor left, whose loan goes on
   * @param clock monotonic, in nanoseconds
   */
  ThirdCopyLoan(DerivedCopies stored, LongSupplier clock) {
    this.clock = clock;
    this.isLent = stored.kept() < DerivedCopies.THREE.kept();
    this.neededAt = clock.getAsLong();
  }

  synchronized void begin() {
    isLent = true;
    neededAt = clock.getAsLong();
  }

  /**
   * @param isRewriting whether a refit, a purge or an upgrade is under way. That prolongs a loan,
   *     and begins none
   */
  synchronized DerivedCopies copies(boolean isRewriting) {
    if (isRewriting) {
      neededAt = clock.getAsLong();
    }
    isLent &= clock.getAsLong() - neededAt < RETURN_DELAY.toNanos();
    return isLent ? DerivedCopies.TWO : DerivedCopies.THREE;
  }
}
