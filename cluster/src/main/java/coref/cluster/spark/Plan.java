package coref.cluster.spark;

import com.google.common.collect.Lists;
import coref.cluster.spark.Crew.Seat;
import coref.inference.rows.Resolution;
import coref.store.Manifest;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What is settled when an epoch begins.
 *
 * @param cores those that have shards then
 * @param shardsATask at most, since a task holds the mail of all its shards. A core with more runs
 *     several tasks, one after the other
 */
record Plan(Routes routes, int cores, int shardsATask) {
  /** Their mail takes about 300 MB in the worst stage. */
  private static final long MENTIONS_A_TASK = 300_000;

  /** So many shards with a full backlog. */
  private static final int FEWEST_SHARDS_A_TASK = 6;

  /** Waits for the executors, and tries those again that failed in the last epoch. */
  static Plan of(Crew crew, Manifest base, long mentions, Routes.Hops hops) throws IOException {
    crew.forgive();
    try {
      crew.awaitExecutors();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Stopped while waiting for executors");
    }
    List<List<Seat>> seats = crew.assignment();
    Map<Seat, List<Integer>> shardsOf = new LinkedHashMap<>();
    for (int shard = 0; shard < seats.size(); shard++) {
      shardsOf.computeIfAbsent(seats.get(shard).get(0), seat -> new ArrayList<>()).add(shard);
    }
    int most = shardsATask(base.resolution(), mentions, seats.size());
    List<List<Integer>> bundles = new ArrayList<>();
    shardsOf.forEach((seat, shards) -> bundles.addAll(deal(shards, seat.cores(), most)));
    int cores = shardsOf.keySet().stream().mapToInt(Seat::cores).sum();
    return new Plan(Routes.of(bundles, hops), Math.min(cores, bundles.size()), most);
  }

  private static int shardsATask(Resolution left, long mentions, int shards) {
    long aShard = Math.max(1, (mentions + left.restless()) / shards);
    return left.refit() != null
        ? FEWEST_SHARDS_A_TASK
        : (int) Math.max(FEWEST_SHARDS_A_TASK, MENTIONS_A_TASK / aShard);
  }

  /** Divides parts into tasks for so many cores, in order. */
  static List<List<Integer>> deal(List<Integer> parts, int cores, int most) {
    return Lists.partition(parts, Math.min(most, (parts.size() + cores - 1) / cores));
  }

  /** A relay has the mail of a whole bundle. */
  int partsATask(Work work) {
    return work instanceof Work.Relay ? 2 : shardsATask;
  }
}
