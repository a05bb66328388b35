package coref.cluster.spark;

import coref.cluster.spark.Crew.Seat;
import java.util.List;
import java.util.function.BiConsumer;

/** Runs tasks on executors: Spark, or a test's simulation of it. */
interface Jobs {

  /** An order, and the executor that is to carry it out. */
  record Task(Seat seat, Order order) {}

  /** A job under way. */
  interface Job {
    /** Interrupts the tasks that still run. */
    void cancel();
  }

  /**
   * Starts the tasks.
   *
   * @param shuffle names the attempt at an epoch
   * @param replies is told each task's place in the list and its reply, on any thread. If the job
   *     fails, so does every task, even one that has replied. One whose executor is gone may never
   *     reply
   */
  Job submit(int shuffle, Work work, List<Task> tasks, BiConsumer<Integer, Reply> replies);
}
