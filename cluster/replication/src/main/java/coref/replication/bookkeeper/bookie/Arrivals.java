package coref.replication.bookkeeper.bookie;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.apache.bookkeeper.net.BookieId;

/**
 * Tells whether bookies are still arriving. One that returns from a short absence is no arrival, or
 * a single one that keeps losing its registration would make the answer yes for ever.
 */
final class Arrivals {
  private final long quietNanos;
  private final LongSupplier nanoTime;

  /** Since when each known bookie has been seen to be away; null for one that is here. */
  private final Map<BookieId, Long> awaySince = new HashMap<>();

  private long arrivedNanos;

  Arrivals(Duration quiet, LongSupplier nanoTime) {
    this.quietNanos = quiet.toNanos();
    this.nanoTime = nanoTime;
    arrivedNanos = nanoTime.getAsLong();
  }

  /** Takes those that are here now. */
  boolean haveEnded(Set<BookieId> present) {
    long now = nanoTime.getAsLong();
    awaySince.values().removeIf(since -> since != null && now - since >= quietNanos);
    if (!awaySince.keySet().containsAll(present)) {
      arrivedNanos = now;
    }
    awaySince.replaceAll((bookie, since) -> since == null ? Long.valueOf(now) : since);
    present.forEach(bookie -> awaySince.put(bookie, null));
    return now - arrivedNanos >= quietNanos;
  }
}
