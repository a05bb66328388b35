package coref.cluster.spark;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import coref.cluster.spark.StageRdd.Plan;
import coref.cluster.spark.StageRdd.ShardInput;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.apache.spark.Dependency;
import org.apache.spark.HashPartitioner;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.SimpleFutureAction;
import org.apache.spark.SparkContext;
import org.apache.spark.shuffle.ShuffleWriteProcessor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.Option;
import scala.jdk.javaapi.FutureConverters;
import scala.reflect.ClassTag;

/**
 * Runs one stage at a time as a Spark job that only fills a shuffle.
 *
 * <p>Spark retries tasks and computes lost output again. When it gives up, or is left with tasks
 * whose nodes are both gone, the job is submitted anew: what is finished stays, and the rest goes
 * to the nodes that the crew names by then.
 */
final class StageRunner {
  private static final Logger LOG = LoggerFactory.getLogger(StageRunner.class);

  private static final int ATTEMPTS = 3;
  private static final Duration PAUSE = Duration.ofMillis(500);
  private static final Duration POLL = Duration.ofMillis(100);

  /** Well over {@code spark.locality.wait}: a job in which no task ran for this long is stuck. */
  private static final Duration IDLE_LIMIT = Duration.ofSeconds(3);

  private final SparkContext spark;
  private final Crew crew;
  private final Stragglers stragglers;
  private int stages;
  private volatile String running;

  StageRunner(SparkContext spark, Crew crew, Stragglers stragglers) {
    this.spark = spark;
    this.crew = crew;
    this.stragglers = stragglers;
  }

  int nextNumber() {
    return stages++;
  }

  /** The shuffle that the stage will fill. It has to be {@link #discard}ed. */
  ShuffleDependency<Integer, Object, Object> prepare(
      Plan plan, List<List<ShardInput>> tasks, Bundles bundles, List<Dependency<?>> dependencies) {
    spark.setInterruptOnCancel(true);
    spark.setCallSite(plan.stage().name());
    return new ShuffleDependency<>(
        new StageRdd(spark, dependencies, plan, tasks, bundles),
        new HashPartitioner(StageOutput.writesPartition(tasks.size()) + 1),
        spark.env().serializer(),
        Option.empty(),
        Option.empty(),
        false,
        new ShuffleWriteProcessor(),
        ClassTag.apply(Integer.class),
        ClassTag.Object(),
        ClassTag.Object());
  }

  /** Returns each shard's outcome, in order. */
  List<Outcome> fill(
      String stage, ShuffleDependency<Integer, Object, Object> shuffle, Bundles bundles)
      throws IOException, InterruptedException {
    running = stage;
    try {
      for (int attempt = 1; ; attempt++) {
        crew.awaitExecutors();
        List<String> runners = bundles.runners();
        try {
          await(spark.submitMapStage(shuffle), bundles);
          List<Outcome> outcomes = ((StageRdd) (Object) shuffle.rdd()).outcomes();
          stragglers.observe(runners, outcomes);
          return outcomes;
        } catch (ExecutionException | TimeoutException e) {
          String why = e.getMessage().lines().findFirst().orElse("");
          if (attempt == ATTEMPTS || !bundles.areViable()) {
            throw new IOException("Stage %s failed: %s".formatted(stage, why), e);
          }
          LOG.warn("Stage {} failed, and is submitted again: {}", stage, why);
          MILLISECONDS.sleep(PAUSE.toMillis() * attempt);
        }
      }
    } finally {
      running = null;
    }
  }

  private void await(SimpleFutureAction<?> job, Bundles bundles)
      throws ExecutionException, TimeoutException, InterruptedException {
    PinnedScheduler scheduler = (PinnedScheduler) spark.taskScheduler();
    CompletableFuture<?> done = FutureConverters.asJava(job).toCompletableFuture();
    try {
      for (Duration idle = Duration.ZERO; idle.compareTo(IDLE_LIMIT) < 0 && bundles.areViable(); ) {
        try {
          done.get(POLL.toMillis(), MILLISECONDS);
          return;
        } catch (TimeoutException e) {
          idle = scheduler.isIdle() ? idle.plus(POLL) : Duration.ZERO;
        }
      }
      throw new TimeoutException(
          "Some of its tasks have no executor in good order. Faults: " + crew.faults());
    } finally {
      if (!done.isDone()) {
        job.cancel();
      }
    }
  }

  /** Has the executors delete a shuffle's files, without waiting for any. */
  void discard(ShuffleDependency<?, ?, ?> shuffle) {
    spark.cleaner().get().doCleanupShuffle(shuffle.shuffleId(), false);
  }

  String running() {
    return running;
  }
}
