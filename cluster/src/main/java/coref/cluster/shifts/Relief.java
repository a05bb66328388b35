package coref.cluster.shifts;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import coref.cluster.shifts.Crew.Seat;
import coref.cluster.shifts.Tasks.Ended;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds work for the cores that wait at a barrier, in the tasks that they wait for.
 *
 * <p>A free core <em>takes over</em> a shard that another task has yet to begin, if it would be
 * done sooner. And it <em>backs up</em> the shards of a task that is late, which may never end.
 */
final class Relief {
  private static final double LATE_FACTOR = 1.5;

  /** Below this, lateness is noise and costs little. */
  private static final long NOISE_NANOS = Duration.ofMillis(300).toNanos();

  /** A shard is slower away from its runner, which has its rows in memory. */
  private static final double AWAY_FACTOR = 1.2;

  /** Less than this is not worth the messages, and the block more for every next task. */
  private static final long LEAST_GAIN_NANOS = Duration.ofMillis(60).toNanos();

  /** Both ends' time for a byte, on the slowest network that we have measured. */
  private static final double NANOS_A_BYTE = 20;

  /** What it takes to know of the cluster. */
  interface Helpers {
    /** Those that may be given a part. */
    List<Seat> of(int part);

    double pace(Seat seat);

    long bytesToFetch(int shard, Seat seat);
  }

  private final List<Running> live;
  private final Helpers helpers;
  private final long now;
  private final Multiset<Seat> busy;
  private final Map<Integer, Seat> given = new LinkedHashMap<>();

  /** For one look at the tasks of a step. */
  Relief(List<Running> live, Helpers helpers, long now) {
    this.live = live;
    this.helpers = helpers;
    this.now = now;
    this.busy = HashMultiset.create(Lists.transform(live, task -> task.seat));
  }

  /** Returns the parts to launch, and where. Tasks have been told of those that they lose. */
  Map<Integer, Seat> find(List<Ended> done) {
    if (!done.isEmpty()) {
      Timings typical = Timings.of(done);
      List<Running> longestFirst = new ArrayList<>(live);
      longestFirst.sort(Comparator.comparingLong(task -> -task.nanosLeft(now, typical.shard())));
      longestFirst.forEach(task -> takeOver(task, typical));
      if (done.size() >= live.size()) {
        backUp(typical);
      }
    }
    return given;
  }

  private void takeOver(Running task, Timings typical) {
    if (task.step.work() instanceof Work.RunStage) {
      for (int shard : List.copyOf(Lists.reverse(task.ahead()))) {
        long left = task.nanosLeft(now, typical.shard());
        free(shard)
            .filter(seat -> nanosAway(shard, seat, typical) + LEAST_GAIN_NANOS < left)
            .ifPresent(
                seat -> {
                  task.skip(shard);
                  given.put(shard, seat);
                  busy.add(seat);
                });
      }
    }
  }

  private double nanosAway(int shard, Seat seat, Timings typical) {
    double own = typical.overhead() / 2.0 + AWAY_FACTOR * typical.shard();
    return helpers.pace(seat) * own + NANOS_A_BYTE * helpers.bytesToFetch(shard, seat);
  }

  private void backUp(Timings typical) {
    Multiset<Integer> copies = HashMultiset.create();
    live.forEach(task -> copies.addAll(task.parts()));
    for (Running task : live) {
      if (now - task.began > LATE_FACTOR * typical.task() + NOISE_NANOS) {
        task.parts().stream()
            .filter(part -> copies.count(part) == 1)
            .forEach(
                part ->
                    free(part)
                        .filter(seat -> !seat.equals(task.seat))
                        .ifPresent(seat -> given.put(part, seat)));
      }
    }
  }

  private Optional<Seat> free(int part) {
    return helpers.of(part).stream().filter(seat -> busy.count(seat) < seat.cores()).findFirst();
  }
}
