package coref.cluster.shifts;

import coref.cluster.shifts.Crew.Seat;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.commons.lang3.SerializationUtils;
import org.apache.spark.SparkContext;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaFutureAction;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.rpc.RpcEndpointRef;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerExecutorRemoved;

/**
 * The driver's side of the {@link Shift}s. Spark is given more of them than there are cores, so it
 * starts one on each core that joins. Its own continuous streaming has tasks that stay like these.
 *
 * <p>A Spark job for each stage cost several times as much (journal/shifts.md).
 */
final class Shifts extends SparkListener implements Courier {
  static final String INBOX = "shifts";

  private static final int FIRST_SHIFTS = 64;

  /** An executor's shifts that have nothing to do, and the tasks that wait for one. */
  private record Line(Queue<Core> idle, Queue<Letter> waiting) {}

  private static final class Core {
    final Seat seat;
    final RpcEndpointRef inbox;
    Letter task;

    Core(Seat seat, RpcEndpointRef inbox) {
      this.seat = seat;
      this.inbox = inbox;
    }
  }

  private final JavaSparkContext spark;
  private final Crew crew;
  private final List<JavaFutureAction<Void>> jobs = new ArrayList<>();
  private final Map<Long, Core> cores = new HashMap<>();
  private final Map<String, Line> lines = new HashMap<>();
  private final AtomicLong numbers = new AtomicLong();
  private int shifts;

  Shifts(SparkContext spark, Crew crew) {
    this.spark = new JavaSparkContext(spark);
    this.crew = crew;
  }

  synchronized void start() {
    spark.sc().addSparkListener(this);
    Inbox.open(spark.env().rpcEnv(), INBOX, this::read);
    offer(FIRST_SHIFTS);
  }

  private void offer(int more) {
    shifts += more;
    jobs.add(
        spark
            .parallelize(List.of(), more)
            .foreachPartitionAsync(none -> Shift.work(TaskContext.get())));
  }

  /** Whether Spark has given up on any. */
  synchronized boolean haveEnded() {
    return jobs.stream().anyMatch(JavaFutureAction::isDone);
  }

  @Override
  public List<Errand> send(
      int shuffle, Work work, List<Task> tasks, BiConsumer<Integer, Reply> replies) {
    byte[] bytes = SerializationUtils.serialize(work);
    List<Errand> letters = new ArrayList<>();
    for (Task task : tasks) {
      int place = letters.size();
      Shift.Begin begin = new Shift.Begin(shuffle, numbers.incrementAndGet(), bytes, task.order());
      letters.add(post(task.seat(), new Letter(begin, reply -> replies.accept(place, reply))));
    }
    return letters;
  }

  private synchronized Letter post(Seat seat, Letter letter) {
    letter.line = lines.get(seat.executor());
    if (letter.line != null) {
      letter.line.waiting.add(letter);
      deliver(letter.line);
    }
    return letter;
  }

  private static void deliver(Line line) {
    if (!line.idle.isEmpty() && !line.waiting.isEmpty()) {
      Core core = line.idle.remove();
      core.task = line.waiting.remove();
      core.task.core = core;
      core.inbox.send(core.task.begin);
      core.task.skipped.forEach(core.inbox::send);
    }
  }

  private synchronized void read(Object message) {
    if (message instanceof Shift.Ready ready) {
      Core core = new Core(ready.seat(), ready.inbox());
      cores.put(ready.shift(), core);
      lines.putIfAbsent(core.seat.executor(), new Line(new ArrayDeque<>(), new ArrayDeque<>()));
      release(core);
      crew.joined(core.seat);
      if (2 * cores.size() > shifts) {
        offer(shifts);
      }
    } else if (message instanceof Shift.Report report && cores.containsKey(report.shift())) {
      Core core = cores.get(report.shift());
      crew.heard(core.seat.executor());
      core.task.replies.accept(report.reply());
      if (!(report.reply() instanceof Reply.Reached)) {
        release(core);
      }
    } else if (message instanceof String executor) {
      crew.heard(executor);
    }
  }

  private void release(Core core) {
    core.task = null;
    Line line = lines.get(core.seat.executor());
    line.idle.add(core);
    deliver(line);
  }

  @Override
  public synchronized void onExecutorRemoved(SparkListenerExecutorRemoved event) {
    cores.values().removeIf(core -> core.seat.executor().equals(event.executorId()));
    lines.remove(event.executorId());
    crew.left(event.executorId());
  }

  /** A task, from its sending until its last reply. */
  private final class Letter implements Errand {
    final Shift.Begin begin;
    final Consumer<Reply> replies;
    final List<Shift.Skip> skipped = new ArrayList<>();
    Line line;
    Core core;

    Letter(Shift.Begin begin, Consumer<Reply> replies) {
      this.begin = begin;
      this.replies = replies;
    }

    @Override
    public void skip(int shard) {
      synchronized (Shifts.this) {
        skipped.add(new Shift.Skip(shard));
        tell(new Shift.Skip(shard));
      }
    }

    @Override
    public void cancel() {
      synchronized (Shifts.this) {
        if (line != null) {
          line.waiting.remove(this);
        }
        tell(new Shift.Cancel());
      }
    }

    private void tell(Object message) {
      if (core != null && core.task == this) {
        core.inbox.send(message);
      }
    }
  }
}
