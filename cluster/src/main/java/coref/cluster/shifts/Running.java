package coref.cluster.shifts;

import coref.cluster.shifts.Crew.Seat;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** A task under way, as far as the driver knows. Times are those of {@link Courier#nanoTime}. */
final class Running {
  final Step step;
  final Seat seat;
  final Order order;
  final long began;

  private final List<Integer> parts;
  private Courier.Errand errand;
  private int finished;
  private long reachedAt;

  Running(Step step, Seat seat, Order order, long began) {
    this.step = step;
    this.seat = seat;
    this.order = order;
    this.began = began;
    this.parts = new ArrayList<>(order.parts());
    this.reachedAt = began;
  }

  void sent(Courier.Errand errand) {
    this.errand = errand;
  }

  /** Those of its order, but for any that it was relieved of. */
  List<Integer> parts() {
    return Collections.unmodifiableList(parts);
  }

  /** The parts after the one that it is at. */
  List<Integer> ahead() {
    return parts().subList(finished + 1, parts.size());
  }

  void reached(int shard, long at) {
    if (!parts.contains(shard)) {
      parts.add(++finished, shard); // It was told too late.
    }
    finished = parts.indexOf(shard);
    reachedAt = at;
  }

  /** How much longer it will take, if it goes on as it has, and no faster than a typical task. */
  long nanosLeft(long now, long typicalAShard) {
    long atThis = now - reachedAt;
    long each = Math.max(atThis, finished == 0 ? typicalAShard : (reachedAt - began) / finished);
    return each - atThis + each * ahead().size();
  }

  void skip(int shard) {
    parts.remove(Integer.valueOf(shard));
    errand.skip(shard);
  }

  void cancel() {
    errand.cancel();
  }

  boolean repeats(Running other) {
    return began - other.began > 0 && !Collections.disjoint(parts, other.parts);
  }
}
