package coref.cluster.shifts;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Tells which executors have fallen silent. Spark would drop such an executor for good, and it
 * would come back as a new process. This way it is only passed over until it is heard again.
 *
 * <p>Time counts only while others are heard, so a pause of the driver silences nobody.
 */
final class Heartbeats {
  static final Duration EVERY = Duration.ofSeconds(1);

  private static final long LONGEST_GAP = EVERY.plusMillis(100).toNanos();
  private static final long SILENCE = Duration.ofMillis(3_500).toNanos();

  private final LongSupplier nanoTime;
  private final Map<String, Long> heardAt = new HashMap<>();
  private long lastBeat;
  private long clock;

  Heartbeats(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
    this.lastBeat = nanoTime.getAsLong();
  }

  void heard(String executor) {
    long now = nanoTime.getAsLong();
    clock += Math.min(now - lastBeat, LONGEST_GAP);
    lastBeat = now;
    heardAt.put(executor, clock);
  }

  void forget(String executor) {
    heardAt.remove(executor);
  }

  boolean isSilent(String executor) {
    return clock - heardAt.get(executor) > SILENCE;
  }
}
