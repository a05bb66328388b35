package coref.store;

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
      implements Serializable {}
}
