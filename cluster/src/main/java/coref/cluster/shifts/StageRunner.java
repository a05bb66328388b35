package coref.cluster.shifts;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multiset;
import coref.cluster.placement.Placement;
import coref.cluster.shifts.Crew.Seat;
import coref.cluster.shifts.Tasks.Ended;
import coref.inference.stage.Stage;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one stage to its end, whatever happens to the executors meanwhile.
 *
 * <p>It has one rule: find the earliest step with parts whose output cannot be had, and give those
 * to their runners. As a rule that is the new stage, once. After a loss it is the lost shards'
 * share of every step so far. Cores that are left with nothing to do give {@link Relief}.
 */
final class StageRunner {
  private static final Logger LOG = LoggerFactory.getLogger(StageRunner.class);

  private static final int ATTEMPTS = 3;
  private static final Duration PAUSE = Duration.ofMillis(500);
  private static final Duration POLL = Duration.ofMillis(50);
  private static final Duration REPORT_EVERY = Duration.ofSeconds(20);

  /** By then a dead executor is silent. One that is not gets the longer time once. */
  private static final Duration SHORT_PATIENCE = Duration.ofSeconds(5);

  private static final Duration LONG_PATIENCE = Duration.ofSeconds(12);

  private final Crew crew;
  private final Lineage lineage;
  private final Stage next;
  private final Tasks tasks;
  private final Multimap<Integer, Seat> failedOn = HashMultimap.create();
  private Step stage;
  private Duration patience = SHORT_PATIENCE;
  private boolean repeating;
  private long reportedAt = System.nanoTime();

  StageRunner(Crew crew, Lineage lineage, Stage next, Tasks tasks) {
    this.crew = crew;
    this.lineage = lineage;
    this.next = next;
    this.tasks = tasks;
  }

  /** Returns its step. */
  Step run() throws IOException, InterruptedException {
    try {
      for (int attempt = 1; ; attempt++) {
        try {
          while (stage == null || !stage.hasRun()) {
            advance();
          }
          return stage;
        } catch (IOException e) {
          String failure = "Stage %s failed. %s".formatted(next.name(), e.getMessage());
          if (attempt == ATTEMPTS) {
            throw new IOException(failure, e);
          }
          LOG.warn("{}; trying again", failure);
          MILLISECONDS.sleep(PAUSE.toMillis() * attempt);
          // The last attempt goes to a third node, which first has to fetch the shard.
          if (attempt < ATTEMPTS - 1 || crew.hasSharedFault()) {
            crew.forgive();
            failedOn.clear();
          }
        }
      }
    } finally {
      tasks.steps().forEach(tasks::cancel);
    }
  }

  private void advance() throws IOException, InterruptedException {
    crew.awaitExecutors();
    List<List<Seat>> seats = crew.assignment();
    if (stage == null) {
      stage = lineage.extend(next, lineage.plan().routes(seats));
    }
    Set<String> reachable = crew.reachable();
    Step step = lineage.firstIncomplete(reachable);
    List<Running> live =
        tasks.of(step).stream().filter(task -> reachable.contains(task.seat.executor())).toList();
    Set<Integer> covered = live.stream().flatMap(task -> task.parts().stream()).collect(toSet());
    List<Integer> idle =
        step.missing(reachable).stream().filter(part -> !covered.contains(part)).toList();
    if (step.hasRun() && !repeating) {
      repeating = true;
      LOG.warn("Output is lost: running {} again from {} on", idle, step.work().name());
    }
    if (!launch(step, idle, part -> seats.get(step.shardOf(part)).get(0), live)) {
      relieve(step, live, seats, reachable);
    }
    if (System.nanoTime() - reportedAt > REPORT_EVERY.toNanos()) {
      reportedAt = System.nanoTime();
      LOG.info(
          "{} still waits for {}",
          step.work().name(),
          Lists.transform(live, task -> task.seat.node() + task.parts()));
    }
    tasks.failUnless(crew::contains, "its executor has left");
    settle(tasks.await(step, POLL));
  }

  private void relieve(
      Step step, List<Running> live, List<List<Seat>> seats, Set<String> reachable) {
    Relief.Helpers helpers =
        new Relief.Helpers() {
          @Override
          public List<Seat> of(int part) {
            int shard = step.shardOf(part);
            return step.isMissing(part, reachable) && !failedOn.containsKey(shard)
                ? seats.get(shard)
                : List.of();
          }

          @Override
          public double pace(Seat seat) {
            return crew.pace(seat);
          }

          @Override
          public long bytesToFetch(int shard, Seat seat) {
            return Lineage.bytesToFetch(step, shard, seat.executor());
          }
        };
    Map<Integer, Seat> given = new Relief(live, helpers, tasks.now()).find(tasks.done(step));
    launch(step, List.copyOf(given.keySet()), given::get, live);
  }

  /** Gives each free core a task, and returns whether there was any. The other parts wait. */
  private boolean launch(
      Step step, List<Integer> parts, Function<Integer, Seat> seatOf, List<Running> live) {
    Multiset<Seat> busy = HashMultiset.create(Lists.transform(live, task -> task.seat));
    int most = lineage.plan().partsATask(step.work());
    List<Courier.Task> orders = new ArrayList<>();
    parts.stream()
        .sorted(step.byBundle())
        .collect(groupingBy(seatOf, LinkedHashMap::new, toList()))
        .forEach(
            (seat, own) ->
                Plan.deal(own, seat.cores(), most).stream()
                    .limit(Math.max(0, seat.cores() - busy.count(seat)))
                    .map(share -> new Courier.Task(seat, lineage.order(step, share, patience)))
                    .forEach(orders::add));
    if (!orders.isEmpty()) {
      tasks.launch(step, orders);
    }
    return !orders.isEmpty();
  }

  private void settle(List<Ended> ended) throws IOException {
    Set<String> reachable = crew.reachable();
    String trouble = null;
    for (Ended end : ended) {
      Running task = end.task();
      if (end.reply() instanceof Reply.Done done) {
        task.step.accept(task.order, done, reachable);
      } else if (end.reply() instanceof Reply.Undelivered undelivered) {
        complain(task, undelivered);
      } else if (end.reply() instanceof Reply.Failed failed && blame(task, failed)) {
        trouble = task.seat.node() + ": " + failed.why();
      }
    }
    if (stage.hasRun()) {
      crew.observe(Timings.nanosAShard(tasks.done(stage), tasks.of(stage), tasks.now()));
    }
    // Also the work for an executor that was silent, and is heard again.
    tasks.steps().stream().filter(step -> step.isComplete(reachable)).forEach(tasks::cancel);
    if (trouble != null) {
      throw new IOException(trouble);
    }
  }

  /** Of two executors that cannot reach each other, the first to complain twice stays. */
  private void complain(Running task, Reply.Undelivered reply) {
    Set<String> reachable = crew.reachable();
    if (reachable.contains(task.seat.executor()) && reachable.contains(reply.executor())) {
      LOG.warn(
          "{} got no block from executor {}: {}", task.seat.node(), reply.executor(), reply.why());
      if (task.order.patience().equals(LONG_PATIENCE)) {
        crew.unreachable(reply.executor());
      }
      patience = LONG_PATIENCE;
    }
  }

  /** Returns whether other nodes are unlikely to do better. */
  private boolean blame(Running task, Reply.Failed reply) {
    LOG.warn("{} failed on {}: {}", task.step.work().name(), task.seat.node(), reply.why());
    crew.failed(task.seat);
    boolean hopeless = crew.hasSharedFault();
    for (int part : task.parts()) {
      int shard = task.step.shardOf(part);
      hopeless |= failedOn.put(shard, task.seat) && failedOn.get(shard).size() >= Placement.HOLDERS;
    }
    return hopeless;
  }
}
