package coref.cluster.shifts;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import coref.cluster.node.Address;
import coref.cluster.node.NodeConfig;
import coref.cluster.node.Port;
import coref.store.epoch.Site;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.function.BooleanSupplier;
import org.apache.curator.utils.ThreadUtils;
import org.apache.spark.executor.CoarseGrainedExecutorBackend;
import org.apache.spark.executor.Executor;
import org.apache.spark.scheduler.cluster.CoarseGrainedSchedulerBackend;
import scala.Option;

/**
 * Makes this JVM an executor of one driver after another. What it has compiled stays, which on one
 * busy core is worth more than a minute.
 */
public final class SparkExecutor {
  private static final Duration POLL = Duration.ofMillis(100);

  /** Beyond this, a new process is quicker. */
  private static final Duration LEAVING_LIMIT = Duration.ofSeconds(15);

  private final NodeConfig node;
  private final Site site;
  private final ScheduledThreadPoolExecutor timer =
      new ScheduledThreadPoolExecutor(1, ThreadUtils.newGenericThreadFactory("timer"));

  /** Does all that can be done before there is a driver. */
  public SparkExecutor(NodeConfig node, Site site) throws IOException {
    this.node = node;
    this.site = site;
    SparkSettings.applyToExecutor(node);
    timer.setRemoveOnCancelPolicy(true);
    // Now, so that it does not inherit the priority of a task.
    timer.prestartCoreThread();
  }

  /**
   * Runs tasks until the driver is gone, or no longer leads. Then none of its tasks or files is
   * left, since the next driver's could be mistaken for them.
   *
   * @throws IOException if that could not be done, so that the process has to end
   */
  public void serve(Address driver, BooleanSupplier leads)
      throws IOException, InterruptedException {
    CompletableFuture<CoarseGrainedExecutorBackend> joined = new CompletableFuture<>();
    Thread spark = new Thread(() -> run(driver, joined), "spark");
    spark.start();
    while (spark.isAlive() && leads.getAsBoolean()) {
      spark.join(POLL.toMillis());
    }
    long began = System.nanoTime();
    while (!hasLeft(joined.getNow(null), spark)) {
      if (System.nanoTime() - began > LEAVING_LIMIT.toNanos()) {
        throw new IOException("The executor of the driver at %s does not stop".formatted(driver));
      }
      MILLISECONDS.sleep(POLL.toMillis());
    }
  }

  /** Takes the next step away from a driver. */
  private static boolean hasLeft(CoarseGrainedExecutorBackend backend, Thread spark) {
    Executor executor = backend == null ? null : backend.executor();
    if (executor == null) {
      return !spark.isAlive();
    }
    executor.killAllTasks(true, "the driver is gone");
    if (!backend.stopping().get()) {
      backend.exitExecutor(0, "the driver no longer leads", null, false);
    }
    return !spark.isAlive() && executor.threadPool().isTerminated();
  }

  private void run(Address driver, CompletableFuture<CoarseGrainedExecutorBackend> joined) {
    String url =
        "spark://%s@%s"
            .formatted(
                CoarseGrainedSchedulerBackend.ENDPOINT_NAME(),
                driver.hostAndPort(Port.SPARK_DRIVER));
    // Spark wants a number that it has not seen. It refuses a repeat, and we then start again.
    String id = String.valueOf(new SecureRandom().nextInt(Integer.MAX_VALUE));
    Worker.install(new Crew.Seat(node.id(), id, node.cores()), site, timer);
    String host = node.address().host();
    var arguments =
        new CoarseGrainedExecutorBackend.Arguments(
            url,
            id,
            host,
            host,
            node.cores(),
            NodeClusterManager.APPLICATION,
            Option.empty(),
            Option.empty(),
            0);
    CoarseGrainedExecutorBackend.run(
        arguments,
        (rpc, given, env, profile) -> {
          joined.complete(
              new CoarseGrainedExecutorBackend(
                  rpc, url, id, host, host, node.cores(), env, Option.empty(), profile));
          return joined.join();
        });
  }
}
