package coref.inference.schema;

import coref.dataflow.Counters;
import java.io.Serializable;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;

/**
 * How many of the stored mentions are long. To replace or erase one takes disk in proportion to its
 * length, which a gateway cannot tell from the request.
 *
 * @param counts by the power of two that their bytes stay below
 */
public record LongMentions(Map<Integer, Long> counts) implements Serializable {
  public static final LongMentions NONE = new LongMentions(Map.of());

  private static final int MIN_POWER = 11;
  private static final String COUNTER = "mentions_below_2^";

  public LongMentions {
    counts = new TreeMap<>(counts);
    counts.values().removeIf(count -> count <= 0);
  }

  /** Counts a stored body in (sign 1) or out (sign -1). */
  public static void count(byte[] body, int sign, Counters counters) {
    int power = Integer.SIZE - Integer.numberOfLeadingZeros(body.length);
    if (power >= MIN_POWER) {
      counters.add(COUNTER + power, sign);
    }
  }

  /** With the changes that were {@linkplain #count counted}. */
  public LongMentions after(Counters counters) {
    Map<Integer, Long> changed = new TreeMap<>(counts);
    for (int power = MIN_POWER; power < Integer.SIZE; power++) {
      changed.merge(power, counters.get(COUNTER + power), Long::sum);
    }
    return new LongMentions(changed);
  }

  /** The most bytes that so many of them can have together. */
  public long bytesOfLongest(long mentions) {
    long bytes = 0;
    for (int power : counts.keySet().stream().sorted(Comparator.reverseOrder()).toList()) {
      long taken = Math.min(mentions, counts.get(power));
      bytes += taken << power;
      mentions -= taken;
    }
    return bytes;
  }
}
