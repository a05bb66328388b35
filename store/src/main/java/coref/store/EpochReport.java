package coref.store;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.Serializable;
import java.util.List;
import java.util.Map;

/**
 * Where an epoch's time and bytes went.
 *
 * @param totals the search's counts over the epoch
 * @param rounds the same for each round
 */
public record EpochReport(
    long millis,
    long bytesWritten,
    List<StageReport> stages,
    Map<String, Long> totals,
    List<Map<String, Long>> rounds)
    implements Serializable {

  public static final EpochReport NONE = new EpochReport(0, 0, List.of(), Map.of(), List.of());

  /**
   * One stage: its wall time, its tasks' time in sum and at worst, and the bytes that they sent.
   */
  public record StageReport(
      String name,
      long millis,
      long taskMillis,
      long slowestMillis,
      int slowestShard,
      long bytesSent)
      implements Serializable {

    /** From the stage's wall time, and the time of each shard's task. */
    public static StageReport of(String name, long wallNanos, long[] taskNanos, long bytesSent) {
      int slowest = 0;
      long sum = 0;
      for (int shard = 0; shard < taskNanos.length; shard++) {
        sum += taskNanos[shard];
        slowest = taskNanos[shard] > taskNanos[slowest] ? shard : slowest;
      }
      return new StageReport(
          name,
          NANOSECONDS.toMillis(wallNanos),
          NANOSECONDS.toMillis(sum),
          NANOSECONDS.toMillis(taskNanos[slowest]),
          slowest,
          bytesSent);
    }
  }
}
