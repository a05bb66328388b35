package coref.cluster.shifts;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimap;
import coref.cluster.shifts.Crew.Seat;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Predicate;

/** The tasks that were launched for one stage: those under way, and those that are done. */
final class Tasks {
  /** A core that is free may have to be given more, but others are about to be free too. */
  private static final long LINGER_NANOS = Duration.ofMillis(5).toNanos();

  /** A task's reply, and the time from its launch. */
  record Ended(Running task, Reply reply, long nanos) {}

  private final Courier courier;
  private final int shuffle;
  private final Multimap<Step, Running> running = LinkedHashMultimap.create();
  private final ListMultimap<Step, Ended> done = ArrayListMultimap.create();
  private final BlockingQueue<Ended> replies = new LinkedBlockingQueue<>();
  private long exchangeNanos;
  private Seat lastToEnd;

  Tasks(Courier courier, int shuffle) {
    this.courier = courier;
    this.shuffle = shuffle;
  }

  void launch(Step step, List<Courier.Task> orders) {
    long began = now();
    List<Running> tasks =
        orders.stream().map(task -> new Running(step, task.seat(), task.order(), began)).toList();
    running.putAll(step, tasks);
    List<Courier.Errand> errands =
        courier.send(
            shuffle,
            step.work(),
            orders,
            (place, reply) -> replies.add(new Ended(tasks.get(place), reply, now() - began)));
    for (int place = 0; place < tasks.size(); place++) {
      tasks.get(place).sent(errands.get(place));
    }
  }

  long now() {
    return courier.nanoTime();
  }

  List<Running> of(Step step) {
    return List.copyOf(running.get(step));
  }

  /** In the order of their ends. */
  List<Ended> done(Step step) {
    return done.get(step);
  }

  /** Those that have tasks under way. */
  Set<Step> steps() {
    return Set.copyOf(running.keySet());
  }

  /** Ends the tasks on other seats than these, which will never reply. */
  void failUnless(Predicate<Seat> present, String why) {
    running.values().stream()
        .filter(task -> !present.test(task.seat))
        .forEach(task -> replies.add(new Ended(task, new Reply.Failed(why), 0)));
  }

  /** The next few tasks that end, unless the time is up first or the step has none left. */
  List<Ended> await(Step step, Duration time) throws InterruptedException {
    long deadline = System.nanoTime() + time.toNanos();
    List<Ended> ended = new ArrayList<>();
    while (running.containsKey(step)) {
      Ended end = replies.poll(deadline - System.nanoTime(), NANOSECONDS);
      if (end == null) {
        break;
      }
      if (end.reply instanceof Reply.Reached reached) {
        end.task.reached(reached.shard(), end.task.began + end.nanos);
      } else if (running.remove(end.task.step, end.task)) {
        if (ended.isEmpty()) {
          deadline = System.nanoTime() + LINGER_NANOS;
        }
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

  /** What the tasks that are done spent on the exchange. */
  long exchangeNanos() {
    return exchangeNanos;
  }

  Seat lastToEnd() {
    return lastToEnd;
  }

  void cancel(Step step) {
    running.removeAll(step).forEach(Running::cancel);
  }
}
