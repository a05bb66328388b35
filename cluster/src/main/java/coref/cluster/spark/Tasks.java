package coref.cluster.spark;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import coref.cluster.spark.Crew.Seat;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Predicate;

/** The tasks that were launched for one stage: those under way, and those that are done. */
final class Tasks {
  private static final double LATE_FACTOR = 1.5;

  /** Below this, lateness is noise and costs little. */
  private static final long NOISE_NANOS = Duration.ofMillis(500).toNanos();

  record Running(Step step, Seat seat, Order order, long began) {
    boolean repeats(Running other) {
      return began - other.began > 0 && !Collections.disjoint(order.parts(), other.order.parts());
    }
  }

  /** A task's reply, and the time from its launch. */
  record Ended(Running task, Reply reply, long nanos) {}

  private final Jobs jobs;
  private final int shuffle;
  private final Multimap<Step, Jobs.Job> jobsOf = ArrayListMultimap.create();
  private final Multimap<Step, Running> running = LinkedHashMultimap.create();
  private final ListMultimap<Step, Ended> done = ArrayListMultimap.create();
  private final BlockingQueue<Ended> replies = new LinkedBlockingQueue<>();
  private long exchangeNanos;
  private Seat lastToEnd;

  Tasks(Jobs jobs, int shuffle) {
    this.jobs = jobs;
    this.shuffle = shuffle;
  }

  void launch(Step step, List<Jobs.Task> job) {
    long began = System.nanoTime();
    List<Running> tasks =
        job.stream().map(task -> new Running(step, task.seat(), task.order(), began)).toList();
    running.putAll(step, tasks);
    jobsOf.put(
        step,
        jobs.submit(
            shuffle,
            step.work(),
            job,
            (place, reply) ->
                replies.add(new Ended(tasks.get(place), reply, System.nanoTime() - began))));
  }

  List<Running> of(Step step) {
    return List.copyOf(running.get(step));
  }

  /** Ends the tasks on other seats than these, which will never reply. */
  void failUnless(Predicate<Seat> present, String why) {
    running.values().stream()
        .filter(task -> !present.test(task.seat))
        .forEach(task -> replies.add(new Ended(task, new Reply.Failed(why), 0)));
  }

  /** The tasks that end until the time is up, or the step has none left. */
  List<Ended> await(Step step, Duration time) throws InterruptedException {
    long deadline = System.nanoTime() + time.toNanos();
    List<Ended> ended = new ArrayList<>();
    while (running.containsKey(step)) {
      Ended end = replies.poll(deadline - System.nanoTime(), NANOSECONDS);
      if (end == null) {
        break;
      }
      if (running.remove(end.task.step, end.task)) {
        ended.add(end);
        if (end.reply instanceof Reply.Done reply) {
          done.put(end.task.step, end);
          exchangeNanos += reply.exchangeNanos();
          lastToEnd = end.task.seat;
        }
      }
    }
    return ended;
  }

  /** Whether half of its step's tasks are done, and it has taken much longer than they. */
  boolean isLate(Running task) {
    List<Ended> peers = done.get(task.step);
    return !peers.isEmpty()
        && peers.size() >= running.get(task.step).size()
        && System.nanoTime() - task.began
            > LATE_FACTOR * peers.get(peers.size() / 2).nanos + NOISE_NANOS;
  }

  /**
   * For each node, its time for an ordinary shard of a stage that has just ended. That leaves out
   * its slowest, since a heavy shard is slow anywhere. A task that has been overtaken by one that
   * began later counts as if it were still at its first shard.
   */
  Map<String, Double> nanosAShard(Step stage) {
    Map<String, LongSummaryStatistics> shardsOf = new HashMap<>();
    for (Ended end : done.get(stage)) {
      var shards = shardsOf.computeIfAbsent(end.task.seat.node(), n -> new LongSummaryStatistics());
      ((Reply.Done) end.reply).outcomes().forEach(outcome -> shards.accept(outcome.nanos()));
    }
    Map<String, Double> nanos = new HashMap<>(Maps.transformValues(shardsOf, Tasks::ordinary));
    for (Running task : running.get(stage)) {
      if (done.get(stage).stream().anyMatch(end -> end.task.repeats(task))) {
        double soFar = System.nanoTime() - task.began;
        nanos.put(task.seat.node(), soFar);
      }
    }
    return nanos;
  }

  private static double ordinary(LongSummaryStatistics shards) {
    return shards.getCount() == 1
        ? shards.getSum()
        : (shards.getSum() - shards.getMax()) / (shards.getCount() - 1.0);
  }

  /** What the tasks that are done spent on the exchange. */
  long exchangeNanos() {
    return exchangeNanos;
  }

  Seat lastToEnd() {
    return lastToEnd;
  }

  void cancel(Step step) {
    running.removeAll(step);
    jobsOf.removeAll(step).forEach(Jobs.Job::cancel);
  }

  void cancelAll() {
    List.copyOf(jobsOf.keySet()).forEach(this::cancel);
  }
}
