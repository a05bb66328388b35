package coref.cluster.shifts;

import com.google.common.collect.Lists;
import coref.cluster.shifts.Crew.Seat;
import coref.inference.rows.Resolution;
import coref.store.Manifest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * How an epoch's shards are dealt into tasks.
 *
 * @param shardsATask at most, since a task holds the mail of all its shards. A core with more runs
 *     several tasks, one after the other
 */
record Plan(int shardsATask, Routes.Hops hops) {
  /** Their mail takes about 300 MB in the worst stage. */
  private static final long MENTIONS_A_TASK = 300_000;

  /** So many shards with a full backlog. */
  private static final int FEWEST_SHARDS_A_TASK = 6;

  static Plan of(Manifest base, long mentions, Routes.Hops hops) {
    return new Plan(shardsATask(base.resolution(), mentions, base.sharding().shards()), hops);
  }

  /** For mail to shards that stay with these runners. */
  Routes routes(List<List<Seat>> seats) {
    Map<Seat, List<Integer>> shardsOf = new LinkedHashMap<>();
    for (int shard = 0; shard < seats.size(); shard++) {
      shardsOf.computeIfAbsent(seats.get(shard).get(0), seat -> new ArrayList<>()).add(shard);
    }
    List<List<Integer>> bundles = new ArrayList<>();
    shardsOf.forEach((seat, shards) -> bundles.addAll(deal(shards, seat.cores(), shardsATask)));
    return Routes.of(bundles, hops);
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
