package coref.distributor.backup;

import coref.store.backup.LogPiece;
import coref.store.log.Cut;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Numbers entries of the log in the order in which they were admitted. The high bits are the first
 * epoch that is known to have taken an entry. If the cut before that one is missing, an earlier
 * epoch may have done so, and the low bits give the entry's place in the log. That is the order of
 * arrival within a stream, and between streams that did not overlap in time.
 */
public final class ArrivalOrder {
  private static final int PLACE_BITS = 34;
  private static final long PLACE_MASK = (1L << PLACE_BITS) - 1;

  private final NavigableMap<Long, Cut> cuts;
  private final Map<Long, Long> firstPlaces = new TreeMap<>();

  /**
   * @param cuts by epoch
   * @param pieces all whose entries will be numbered
   */
  ArrivalOrder(NavigableMap<Long, Cut> cuts, List<LogPiece> pieces) {
    this.cuts = cuts;
    Map<Long, Long> ends = new TreeMap<>();
    pieces.forEach(it -> ends.merge(it.stream(), it.end(), Math::max));
    long next = 1;
    for (var stream : ends.entrySet()) {
      firstPlaces.put(stream.getKey(), next);
      next += stream.getValue();
    }
  }

  /**
   * @param takenBy an epoch that has the entry. Its cut need not show that, since cuts leave out
   *     trimmed streams
   */
  long of(long stream, long entry, long takenBy) {
    long last = Objects.requireNonNullElse(cuts.ceilingKey(takenBy), cuts.lastKey());
    long epoch =
        cuts.headMap(last).entrySet().stream()
            .filter(it -> it.getValue().of(stream).entries() > entry)
            .findFirst()
            .map(Map.Entry::getKey)
            .orElse(last);
    long place = cuts.containsKey(epoch - 1) ? 0 : firstPlaces.get(stream) + entry;
    return (epoch << PLACE_BITS) | Math.min(place, PLACE_MASK);
  }

  /** The highest number of any entry that the snapshot of this epoch has. */
  public static long endOf(long epoch) {
    return (epoch << PLACE_BITS) | PLACE_MASK;
  }

  /** The epoch that took the entry of this number, or 0 if that is not known. */
  public static long epochOf(long number) {
    return isInexact(number) ? 0 : number >>> PLACE_BITS;
  }

  /** Whether it is not known which epoch took the entry of this number. */
  public static boolean isInexact(long number) {
    return (number & PLACE_MASK) != 0;
  }
}
