package coref.cluster.shifts;

import coref.cluster.shifts.Crew.Seat;
import java.util.List;
import java.util.function.BiConsumer;

/** Takes tasks to executors, and brings their replies: Spark, or a test's simulation of it. */
interface Courier {

  /** An order, and the executor that is to carry it out. */
  record Task(Seat seat, Order order) {}

  /** A task that is on its way, or under way. */
  interface Errand {
    /** Has it leave out a shard, unless it has begun that or does nothing else. */
    void skip(int shard);

    /** Interrupts it. */
    void cancel();
  }

  /**
   * Starts each task as soon as a core of its executor is free.
   *
   * @param shuffle names the attempt at an epoch
   * @param replies is told each task's place in the list and its replies, on any thread. One whose
   *     executor is gone may never reply
   */
  List<Errand> send(int shuffle, Work work, List<Task> tasks, BiConsumer<Integer, Reply> replies);

  /** The clock by which tasks are timed. */
  default long nanoTime() {
    return System.nanoTime();
  }
}
