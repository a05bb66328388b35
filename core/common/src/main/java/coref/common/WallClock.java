package coref.common;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * The time of day by which the distributor dates snapshots, erasures and backups. In a cluster it
 * is the median of the voters' clocks, so that one wrong clock deletes nothing.
 */
public final class WallClock {
  /** This process's own clock is used while it is so near to the median. */
  private static final Duration TOLERANCE = Duration.ofMinutes(1);

  /** The clocks that are unknown may leave the median open by so much. */
  private static final Duration MAX_DOUBT = Duration.ofHours(1);

  public static final WallClock OF_PROCESS =
      new WallClock(System::currentTimeMillis, System::nanoTime);

  private final LongSupplier ownMillis;
  private final LongSupplier nanoTime;
  private volatile boolean hasPeers;

  /** The median, less the monotonic clock, which no setting of the time moves; or null. */
  private volatile Long offset;

  WallClock(LongSupplier ownMillis, LongSupplier nanoTime) {
    this.ownMillis = ownMillis;
    this.nanoTime = nanoTime;
  }

  /** Milliseconds since 1970. */
  public long millis() {
    long own = ownMillis.getAsLong();
    Long known = offset;
    long median = known == null ? own : known + monotonicMillis();
    return Math.abs(own - median) <= TOLERANCE.toMillis() ? own : median;
  }

  /** False until enough of the voters' clocks have been read. Nothing may be deleted by it then. */
  public boolean isConfirmed() {
    return !hasPeers || offset != null;
  }

  /** Takes those of so many voters' clocks that could be read just now. */
  public void compareWith(List<Long> clocks, int voters) {
    hasPeers = true;
    List<Long> sorted = clocks.stream().sorted().toList();
    int latest = voters / 2;
    int earliest = latest - (voters - sorted.size());
    if (earliest >= 0
        && latest < sorted.size()
        && sorted.get(latest) - sorted.get(earliest) <= MAX_DOUBT.toMillis()) {
      offset = sorted.get(latest) - monotonicMillis();
    }
  }

  private long monotonicMillis() {
    return NANOSECONDS.toMillis(nanoTime.getAsLong());
  }
}
