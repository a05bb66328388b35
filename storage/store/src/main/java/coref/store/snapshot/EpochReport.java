package coref.store.snapshot;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.Serializable;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Where an epoch's time and bytes went.
 *
 * @param totals the search's counts over the epoch
 * @param rounds the same for each {@link #round}
 */
public record EpochReport(
    long millis,
    long bytesWritten,
    List<StageReport> stages,
    Map<String, Long> totals,
    List<Map<String, Long>> rounds)
    implements Serializable {

  public static final EpochReport NONE = new EpochReport(0, 0, List.of(), Map.of(), List.of());

  /** A round's counts, with the time and bytes of its stages, and which had the slowest task. */
  public static Map<String, Long> round(
      Map<String, Long> counts, IntStream ownStages, List<StageReport> stages) {
    Map<String, Long> round = new TreeMap<>(counts);
    List<Integer> own = ownStages.boxed().toList();
    for (int stage : own) {
      round.merge("millis", stages.get(stage).millis(), Long::sum);
      round.merge("bytes_sent", stages.get(stage).bytesSent(), Long::sum);
    }
    own.stream()
        .max(Comparator.comparingLong(stage -> stages.get(stage).slowestMillis()))
        .ifPresent(stage -> round.put("slowest_stage", (long) stage));
    return round;
  }

  /**
   * One stage. What is left of its wall time on all cores, after tasks and exchange, was spent
   * waiting at the barrier.
   *
   * @param taskMillis the stage's own work, summed over the shards
   * @param exchangeMillis fetching messages, relaying it and writing it, summed over the cores
   * @param slowestMillis the work on the slowest shard
   * @param slowestNode the one whose task ended last; null on one machine
   */
  public record StageReport(
      String name,
      long millis,
      int cores,
      long taskMillis,
      long exchangeMillis,
      long slowestMillis,
      int slowestShard,
      String slowestNode,
      long bytesSent)
      implements Serializable {

    /** From the stage's wall time, and the time of each shard's task. */
    public static StageReport of(
        String name, long wallNanos, int cores, long[] taskNanos, long bytesSent) {
      int slowest = 0;
      long sum = 0;
      for (int shard = 0; shard < taskNanos.length; shard++) {
        sum += taskNanos[shard];
        slowest = taskNanos[shard] > taskNanos[slowest] ? shard : slowest;
      }
      return new StageReport(
          name,
          NANOSECONDS.toMillis(wallNanos),
          cores,
          NANOSECONDS.toMillis(sum),
          0,
          NANOSECONDS.toMillis(taskNanos[slowest]),
          slowest,
          null,
          bytesSent);
    }
  }
}
