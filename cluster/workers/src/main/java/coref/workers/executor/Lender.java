package coref.workers.executor;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import coref.dataflow.TableSet;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.rpc.Scheduler;
import coref.workers.protocol.EncodedStage;
import coref.workers.protocol.Outcome;
import coref.workers.protocol.OutcomeCollector;
import coref.workers.protocol.RunOrder;
import coref.workers.protocol.View;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a node's tasks of one stage, and lends those that have yet to begin to idle {@link
 * Borrower}s. One that is starved is lent while it runs. A core that has nothing else left runs a
 * lent task too, so it never waits for a borrower. The first result counts. Thread-safe. See
 * journal/stragglers.md, journal/lending-a-running-task.md and journal/the-last-node.md.
 *
 * <p>A shard keeps its runner, which stores a returned result as if it were its own, so views and
 * recovery know nothing of loans. No failure of a loan is reported: the task is then run here.
 */
final class Lender {
  private static final Logger LOG = LoggerFactory.getLogger(Lender.class);

  /** Of a task or its result, between small virtual machines. See journal/parcels.md. */
  private static final long NANOS_PER_BYTE = 16;

  /** A loan has to promise so much, since both times are guesses. */
  private static final double MIN_SPEEDUP = 1.25;

  /** Tasks overlap only if together they hold no more of the heap than one for each core may. */
  private static final int OVERLAP_HEAP_DIVISOR = 4;

  /** Mail takes up to about so many times its bytes, once it is decoded and applied. */
  private static final int MAIL_EXPANSION = 8;

  /** A shard with so many times the mean of mail is heavy. */
  private static final double HEAVY_RATIO = 1.25;

  /** The next task is chosen among so many. Sorting hundreds would take longer than running it. */
  private static final int CHOICES_PER_CORE = 8;

  /** A task that has outrun a usual one is taken to need so many times its CPU so far. */
  private static final double HEAVY_TASK_GROWTH = 1.5;

  private record Task(ResidentShard shard, CompletableFuture<Outcome> outcome) {}

  /**
   * @param cpuNanos what it has used so far
   */
  private record Running(Task task, long began, LongSupplier cpuNanos) {}

  /**
   * An idle node's request, with what each of its own tasks of the stage took.
   *
   * @param resultBytes what each wrote and sent
   * @param tables those that they read
   */
  record Request(
      int stage, int borrower, long nanos, long cpuNanos, long resultBytes, TableSet tables) {
    /**
     * How large a task may be if moving it and its result is to take less CPU than running it. The
     * wall times do not show that, since a stage's own mail slows all tasks.
     */
    long maxTaskBytes() {
      return cpuNanos / NANOS_PER_BYTE - resultBytes;
    }

    ByteWriter writeTo(ByteWriter out) {
      out.varint(stage).varint(borrower).varint(nanos).varint(cpuNanos).varint(resultBytes);
      return tables.writeTo(out);
    }

    static Request read(ByteReader in) {
      return new Request(
          in.count(), in.count(), in.varint(), in.varint(), in.varint(), TableSet.read(in));
    }
  }

  private final View view;
  private final RunOrder order;
  private final int stage;
  private final Scheduler loop;
  private final Machine machine;
  private final Function<ResidentShard, Outcome> runner;
  private final long began;

  // Guarded by this.
  private final List<Task> waiting = new ArrayList<>();

  /** Those that only a borrower has, with the one that will be back last in front. */
  private final List<Task> lent = new ArrayList<>();

  /** By shard, those that only this node runs. */
  private final Map<Integer, Running> running = new HashMap<>();

  /** By shard, those whose results a borrower may bring. */
  private final Map<Integer, Task> awaited = new HashMap<>();

  private int begun;

  /** By shard: what its borrower expects to use, for the tasks that were lent and not recalled. */
  private final Map<Integer, Long> lentCpuNanos = new ConcurrentHashMap<>();

  /** The shards whose tasks were lent while they ran. */
  private final Set<Integer> starved = ConcurrentHashMap.newKeySet();

  /** By node: how long it expects its own tasks to take. */
  private final Map<Integer, Long> forecasts = new ConcurrentHashMap<>();

  /**
   * @param runner runs a shard's task unless it has a result, and sends its mail. It never throws
   */
  Lender(
      View view,
      RunOrder order,
      Scheduler loop,
      Machine machine,
      Function<ResidentShard, Outcome> runner) {
    this.view = view;
    this.order = order;
    stage = order.number();
    this.loop = loop;
    this.machine = machine;
    this.runner = runner;
    began = loop.nanoTime();
  }

  /** Completes when each shard has its result, wherever that was computed. */
  synchronized CompletableFuture<Outcome> run(Collection<ResidentShard> shards) {
    OutcomeCollector all = new OutcomeCollector();
    for (ResidentShard shard : shards) {
      Task task = new Task(shard, new CompletableFuture<>());
      waiting.add(task);
      all.expect(task.outcome);
    }
    for (int core = 0; core < Math.min(machine.coreCount(), shards.size()); core++) {
      machine.cores().execute(() -> runNext(machine.cores()));
    }
    return all.close();
  }

  /**
   * Has several tasks share each core, so that one computes while others wait for the storage.
   * Called on the mail thread, after {@link #run}.
   */
  void overlap(Collection<ResidentShard> shards) {
    long bytes =
        shards.stream()
            .mapToLong(shard -> shard.writtenBytes() + MAIL_EXPANSION * shard.mailBytes(stage))
            .sum();
    if (bytes <= machine.heapBytes() / OVERLAP_HEAP_DIVISOR) {
      int threads =
          Math.min(shards.size(), EncodedStage.OVERLAPPED_TASKS_PER_CORE * machine.coreCount());
      for (int thread = machine.coreCount(); thread < threads; thread++) {
        machine.spareThreads().execute(() -> runNext(machine.spareThreads()));
      }
    }
  }

  private void runNext(Executor threads) {
    for (Task task : Iterables.concat(leastWorthLendingFirst(nextFew()), lent())) {
      if (begin(task)) {
        Outcome outcome = runner.apply(task.shard);
        end(task);
        task.outcome.complete(outcome);
        break;
      }
    }
    if (hasUnbegunTasks()) {
      threads.execute(() -> runNext(threads));
    }
  }

  /**
   * A heavy shard goes first, so that the others can be lent while it runs. Those are left for last
   * whose other holders will be idle soonest.
   */
  private List<Task> leastWorthLendingFirst(List<Task> tasks) {
    Map<Task, Long> bytes = new HashMap<>();
    tasks.forEach(task -> bytes.put(task, task.shard.mailBytes(stage)));
    double heavy = HEAVY_RATIO * tasks.stream().mapToLong(bytes::get).average().orElse(0);
    Map<Integer, Long> known = new HashMap<>(forecasts);
    ToLongFunction<Task> borrowerIdleAfter =
        task ->
            bytes.get(task) > heavy
                ? Long.MAX_VALUE
                : known.getOrDefault(view.secondHolder(task.shard.index), Long.MAX_VALUE);
    tasks.sort(
        Comparator.comparingLong(borrowerIdleAfter).thenComparingLong(bytes::get).reversed());
    return tasks;
  }

  /** The work that others have taken off this node. */
  long lentCpuNanos() {
    return lentCpuNanos.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Hears how long another node expects its own tasks of a stage to take. */
  void onForecast(int borrowerStage, int borrower, long nanos) {
    if (borrowerStage == stage) {
      forecasts.put(borrower, nanos);
    }
  }

  private synchronized List<Task> nextFew() {
    return new ArrayList<>(
        waiting.subList(0, Math.min(waiting.size(), CHOICES_PER_CORE * machine.coreCount())));
  }

  private synchronized List<Task> waiting() {
    return new ArrayList<>(waiting);
  }

  private synchronized List<Task> lent() {
    return List.copyOf(lent);
  }

  private synchronized boolean hasUnbegunTasks() {
    return !waiting.isEmpty() || !lent.isEmpty();
  }

  /** Called on the thread that runs it. */
  private synchronized boolean begin(Task task) {
    if (!waiting.remove(task)) {
      return waiting.isEmpty() && lent.remove(task);
    }
    begun++;
    running.put(task.shard.index, new Running(task, loop.nanoTime(), machine.threadCpuFromNow()));
    return true;
  }

  private synchronized void end(Task task) {
    running.remove(task.shard.index);
    awaited.remove(task.shard.index);
  }

  private boolean isFor(Request request, Task task) {
    return request.stage == stage && view.secondHolder(task.shard.index) == request.borrower;
  }

  /** Whether a task is left that might be lent to this borrower later. */
  synchronized boolean mayLendLater(Request request) {
    return Stream.concat(waiting.stream(), running.values().stream().map(Running::task))
        .anyMatch(task -> isFor(request, task));
  }

  /** A task that the borrower would finish sooner than this node. Called on the mail thread. */
  Optional<Loan> lend(Request request) {
    long nanosLeft = nanosLeft();
    for (Task task : waiting()) {
      Optional<Loan> loan = copyIfWorthIt(request, task, nanosLeft, request.nanos);
      if (loan.isPresent() && markLent(task)) {
        lentCpuNanos.put(task.shard.index, request.cpuNanos);
        return loan;
      }
    }
    return lendRunning(request);
  }

  /** A heavy task would take the borrower as long, so only one that gets little CPU is worth it. */
  private Optional<Loan> lendRunning(Request request) {
    for (Running run : running()) {
      long elapsed = loop.since(run.began).toNanos();
      double used = Math.max(1, run.cpuNanos.getAsLong());
      double needed = Math.max(request.cpuNanos, HEAVY_TASK_GROWTH * used);
      long nanosLeft = (long) (elapsed * (needed - used) / used);
      if (2 * elapsed >= request.nanos) {
        Optional<Loan> loan =
            copyIfWorthIt(request, run.task, nanosLeft, Math.max(request.nanos, (long) needed));
        if (loan.isPresent() && markRaced(run.task)) {
          starved.add(run.task.shard.index);
          return loan;
        }
      }
    }
    return Optional.empty();
  }

  private Optional<Loan> copyIfWorthIt(
      Request request, Task task, long ownNanos, long borrowerNanos) {
    long affordableBytes = (long) (ownNanos / MIN_SPEEDUP - borrowerNanos) / NANOS_PER_BYTE;
    long maxBytes =
        Longs.min(
            affordableBytes - request.resultBytes, request.maxTaskBytes(), Loan.maxBytes(machine));
    return isFor(request, task)
        ? task.shard.copyTask(stage, request.tables, maxBytes)
        : Optional.empty();
  }

  private synchronized List<Running> running() {
    return List.copyOf(running.values());
  }

  private synchronized boolean markRaced(Task task) {
    if (running.remove(task.shard.index) == null) {
      return false;
    }
    awaited.put(task.shard.index, task);
    return true;
  }

  /** At the pace so far, if the task under way is half done. */
  private synchronized long nanosLeft() {
    return (long)
        (loop.since(began).toNanos() * (waiting.size() + 0.5) / Math.max(0.5, begun - 0.5));
  }

  private synchronized boolean markLent(Task task) {
    if (!waiting.remove(task)) {
      return false;
    }
    lent.add(0, task);
    awaited.put(task.shard.index, task);
    return true;
  }

  /** Null if this node's own run has ended. */
  private synchronized Task endLoan(int shard) {
    Task task = awaited.remove(shard);
    lent.remove(task);
    return task;
  }

  /** No result will come, so the task is like any other that waits here. */
  synchronized void recall(int shard) {
    lentCpuNanos.remove(shard);
    Task task = awaited.remove(shard);
    if (lent.remove(task)) {
      waiting.add(task);
    }
  }

  /** One that comes too late is dropped. Called on the mail thread. */
  void takeBack(Loan result) {
    if (result.stage() != stage) {
      return;
    }
    if (result.isRefusal()) {
      recall(result.shard());
      return;
    }
    Task task = endLoan(result.shard());
    if (task != null) {
      if (task.shard.storeResult(order, result) && starved.contains(result.shard())) {
        LOG.info("A borrower has overtaken this node's task of shard {}", result.shard());
      }
      task.outcome.complete(runner.apply(task.shard));
    }
  }
}
