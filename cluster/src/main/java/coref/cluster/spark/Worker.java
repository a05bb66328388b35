package coref.cluster.spark;

import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import coref.cluster.node.Niceness;
import coref.cluster.spark.Shuffle.UndeliveredException;
import coref.store.epoch.Site;
import java.io.IOException;
import java.util.function.Supplier;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a task finds in the executor that it runs in. Each driver gets a new one. */
final class Worker {
  private static final Logger LOG = LoggerFactory.getLogger(Worker.class);

  /** Spark gives a task no other way to reach its process. */
  private static volatile Worker instance;

  private final String node;
  private final Site site;
  private final StallGuard stallGuard;
  private final WritesCache cache = new WritesCache(Runtime.getRuntime().maxMemory() / 4);
  private final Supplier<SparkShuffle> files =
      Suppliers.memoize(() -> new SparkShuffle(SparkEnv.get()));
  private volatile boolean warm;

  private Worker(String node, Site site, StallGuard stallGuard) {
    this.node = node;
    this.site = site;
    this.stallGuard = stallGuard;
  }

  static void install(String node, Site site, StallGuard stallGuard) {
    instance = new Worker(node, site, stallGuard);
  }

  static Worker ofThisProcess() {
    return instance;
  }

  String node() {
    return node;
  }

  Reply run(int shuffle, Work work, Order order, TaskContext task) {
    stallGuard.watch(task);
    try {
      if (files.get().advanceTo(shuffle)) {
        forgetEpoch();
      }
      if (warm) {
        Niceness.EXECUTOR.assume();
      }
      Exchange exchange = new Exchange(files.get(), cache, shuffle, task.taskAttemptId());
      return exchange.commit(work.run(order, site, exchange));
    } catch (UndeliveredException e) {
      return new Reply.Undelivered(e.executor, e.getMessage());
    } catch (IOException | InterruptedException | RuntimeException e) {
      if (!task.isInterrupted()) {
        LOG.warn("{} failed on {}", work.name(), order.parts(), e);
      }
      return new Reply.Failed(Throwables.getRootCause(e).toString());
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
