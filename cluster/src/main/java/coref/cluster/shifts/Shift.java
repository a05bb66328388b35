package coref.cluster.shifts;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.Serializable;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.IntPredicate;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.rpc.RpcEndpointRef;
import org.apache.spark.util.RpcUtils;

/**
 * What Spark runs on each core of an executor, for as long as it has this driver. It carries out
 * one task after another, each for one message there and one back: see {@link Shifts}.
 */
final class Shift {
  /** A task that is done sooner tells nothing of its progress, since no other node could help. */
  private static final long BRIEF_NANOS = Duration.ofMillis(60).toNanos();

  /** The first message to the driver. */
  record Ready(long shift, Crew.Seat seat, RpcEndpointRef inbox) implements Serializable {}

  /** To the driver, about the present task. */
  record Report(long shift, Reply reply) implements Serializable {}

  /** From the driver. The work is serialized once for all of its tasks. */
  record Begin(int shuffle, long number, byte[] work, Order order) implements Serializable {}

  record Skip(int shard) implements Serializable {}

  record Cancel() implements Serializable {}

  private final Worker worker = Worker.ofThisProcess();
  private final Thread thread = Thread.currentThread();
  private final TaskContext spark;
  private final RpcEndpointRef driver;
  private final Set<Integer> skipped = new HashSet<>();
  private Begin task;

  private Shift(TaskContext spark, RpcEndpointRef driver) {
    this.spark = spark;
    this.driver = driver;
  }

  /** Returns when Spark kills it. */
  static void work(TaskContext spark) {
    SparkEnv env = SparkEnv.get();
    Shift shift = new Shift(spark, RpcUtils.makeDriverRef(Shifts.INBOX, env.conf(), env.rpcEnv()));
    RpcEndpointRef inbox = Inbox.open(env.rpcEnv(), "shift-" + spark.taskAttemptId(), shift::read);
    shift.driver.send(new Ready(spark.taskAttemptId(), shift.worker.seat(), inbox));
    Future<?> beats =
        shift
            .worker
            .timer()
            .scheduleWithFixedDelay(
                () -> shift.driver.send(env.executorId()),
                0,
                Heartbeats.EVERY.toMillis(),
                MILLISECONDS);
    try {
      for (Begin task = shift.next(); task != null; task = shift.next()) {
        shift.finish(shift.run(task));
      }
    } finally {
      beats.cancel(false);
    }
  }

  private synchronized void read(Object message) {
    if (message instanceof Begin begin) {
      task = begin;
      skipped.clear();
      notifyAll();
    } else if (message instanceof Skip skip) {
      skipped.add(skip.shard);
    } else if (task != null) {
      thread.interrupt();
    }
  }

  private synchronized Begin next() {
    while (task == null && !spark.isInterrupted()) {
      try {
        wait();
      } catch (InterruptedException killedOrCancelled) {
        if (task != null) {
          thread.interrupt();
        }
      }
    }
    return spark.isInterrupted() ? null : task;
  }

  private Reply run(Begin begin) {
    long began = System.nanoTime();
    IntPredicate mayBegin =
        shard -> {
          if (isSkipped(shard)) {
            return false;
          }
          if (System.nanoTime() - began > BRIEF_NANOS) {
            driver.send(new Report(spark.taskAttemptId(), new Reply.Reached(shard)));
          }
          return true;
        };
    return worker.run(begin, mayBegin);
  }

  private synchronized boolean isSkipped(int shard) {
    return skipped.contains(shard);
  }

  private void finish(Reply reply) {
    synchronized (this) {
      task = null;
      Thread.interrupted(); // It was meant for this task, not for the next.
    }
    driver.send(new Report(spark.taskAttemptId(), reply));
  }
}
