package coref.cluster.shifts;

import com.google.common.collect.Maps;
import coref.cluster.shifts.Tasks.Ended;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * What the finished tasks of a step say of how long one takes. All are medians, in nanoseconds.
 *
 * @param task from the launch to the reply
 * @param shard one shard's own work
 * @param overhead the rest of a task: its messages and its exchange
 */
record Timings(long task, long shard, long overhead) {

  static Timings of(List<Ended> done) {
    return new Timings(
        median(done.stream().mapToLong(Ended::nanos)),
        median(done.stream().flatMap(Timings::outcomes).mapToLong(Outcome::nanos)),
        median(done.stream().mapToLong(Timings::overhead)));
  }

  /**
   * For each node, its time for an ordinary shard of a stage that has just ended. That leaves out
   * its slowest, since a heavy shard is slow anywhere. Unusual overhead is added, as from a bad
   * link. A task that has been overtaken by one that began later counts as if it were still at its
   * first shard.
   */
  static Map<String, Double> nanosAShard(List<Ended> done, List<Running> running, long now) {
    long usual = 2 * of(done).overhead;
    Map<String, LongSummaryStatistics> shardsOf = new HashMap<>();
    Map<String, Long> unusual = new HashMap<>();
    for (Ended end : done) {
      String node = end.task().seat.node();
      var shards = shardsOf.computeIfAbsent(node, any -> new LongSummaryStatistics());
      outcomes(end).forEach(outcome -> shards.accept(outcome.nanos()));
      unusual.putIfAbsent(node, Math.max(0, overhead(end) - usual));
    }
    Map<String, Double> nanos =
        new HashMap<>(
            Maps.transformEntries(
                shardsOf,
                (node, shards) ->
                    ordinary(shards) + unusual.get(node) / (double) shards.getCount()));
    for (Running task : running) {
      if (done.stream().anyMatch(end -> end.task().repeats(task))) {
        nanos.put(task.seat.node(), (double) (now - task.began));
      }
    }
    return nanos;
  }

  private static double ordinary(LongSummaryStatistics shards) {
    return shards.getCount() == 1
        ? shards.getSum()
        : (shards.getSum() - shards.getMax()) / (shards.getCount() - 1.0);
  }

  private static Stream<Outcome> outcomes(Ended end) {
    return ((Reply.Done) end.reply()).outcomes().stream();
  }

  private static long overhead(Ended end) {
    return Math.max(0, end.nanos() - outcomes(end).mapToLong(Outcome::nanos).sum());
  }

  private static long median(LongStream values) {
    long[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[sorted.length / 2];
  }
}
