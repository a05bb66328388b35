package coref.cluster.shifts;

import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import coref.cluster.node.Niceness;
import coref.cluster.shifts.Crew.Seat;
import coref.cluster.shifts.Shuffle.UndeliveredException;
import coref.store.epoch.Site;
import java.io.IOException;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.apache.commons.lang3.SerializationUtils;
import org.apache.spark.SparkEnv;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a task finds in the executor that it runs in. Each driver gets a new one. */
final class Worker {
  private static final Logger LOG = LoggerFactory.getLogger(Worker.class);

  /** Spark gives a shift no other way to reach its process. */
  private static volatile Worker instance;

  private final Seat seat;
  private final Site site;
  private final ScheduledExecutorService timer;
  private final WritesCache cache = new WritesCache(Runtime.getRuntime().maxMemory() / 4);
  private final Supplier<SparkShuffle> files =
      Suppliers.memoize(() -> new SparkShuffle(SparkEnv.get()));
  private volatile boolean warm;

  private Worker(Seat seat, Site site, ScheduledExecutorService timer) {
    this.seat = seat;
    this.site = site;
    this.timer = timer;
  }

  static void install(Seat seat, Site site, ScheduledExecutorService timer) {
    instance = new Worker(seat, site, timer);
  }

  static Worker ofThisProcess() {
    return instance;
  }

  Seat seat() {
    return seat;
  }

  ScheduledExecutorService timer() {
    return timer;
  }

  /** Never throws. */
  Reply run(Shift.Begin task, IntPredicate mayBegin) {
    Future<?> guard = StallGuard.watchThisThread(timer);
    try {
      if (files.get().advanceTo(task.shuffle())) {
        forgetEpoch();
      }
      if (warm) {
        Niceness.EXECUTOR.assume();
      }
      Exchange exchange = new Exchange(files.get(), cache, task.shuffle(), task.number());
      Work work = SerializationUtils.deserialize(task.work());
      return exchange.commit(work.run(task.order(), site, exchange, mayBegin));
    } catch (UndeliveredException e) {
      return new Reply.Undelivered(e.executor, e.getMessage());
    } catch (InterruptedException e) {
      return new Reply.Failed("it was cancelled");
    } catch (IOException | RuntimeException | Error e) {
      if (!Thread.currentThread().isInterrupted()) {
        LOG.warn("A task failed on {}", task.order().parts(), e);
      }
      return new Reply.Failed(Throwables.getRootCause(e).toString());
    } finally {
      guard.cancel(false);
    }
  }

  /** After a large epoch the heap shrinks, which takes a collection. */
  private synchronized void forgetEpoch() {
    long freed = cache.clear();
    warm |= freed > 0;
    if (freed > Runtime.getRuntime().maxMemory() / 16) {
      System.gc();
    }
  }
}
