package coref.spark;

import static java.util.stream.Collectors.groupingBy;

import coref.inference.stage.Packet;
import coref.inference.stage.Sharding;
import coref.inference.stage.Stage;
import coref.inference.stage.Tally;
import coref.inference.stage.Workers;
import coref.spark.ShuffleLayout.Route;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.spark.HashPartitioner;
import org.apache.spark.api.java.JavaPairRDD;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.rdd.PartitionPruningRDD;
import org.apache.spark.storage.StorageLevel;
import scala.Function1;
import scala.Tuple2;

/**
 * Runs each stage as one Spark job, with a task for each shard. A stage's mail and its writes both
 * go into one shuffle, so all state is in Spark's lineage: scheduling, retries, speculation and the
 * recomputation of lost output are Spark's. Tallies return by accumulator.
 */
public final class SparkWorkers implements Workers, AutoCloseable {
  private static final long POLL_MILLIS = 100;
  private static final long LAST_COUNT_MILLIS = 1_000;

  private final JavaSparkContext spark;
  private final ShuffleLayout layout;
  private final TaskFailures failures = new TaskFailures();
  private final ZombieTasks zombies = new ZombieTasks();
  private final List<CompletedStage> completed = new ArrayList<>();
  private final List<Future<Long>> jobs = new ArrayList<>();
  private final List<Shuffle> shuffles = new ArrayList<>();
  private final List<JavaRDD<Tuple2<Integer, byte[]>>> cached = new ArrayList<>();

  /** By stage. Spark holds them weakly, and a task of any earlier stage may have to run again. */
  private final List<TaskReports> reports = new ArrayList<>();

  /** The shards with the writes of all stages so far. */
  private JavaRDD<ShardState> written;

  /** The same, with the last stage's mail. */
  private JavaRDD<ShardState> delivered;

  private record Shuffle(
      JavaPairRDD<Integer, byte[]> input, JavaRDD<Tuple2<Integer, byte[]>> output) {}

  /**
   * @param shards one runner in each partition, in the order of the shards. A task prefers its
   *     partition's locations, which Spark asks for anew whenever it submits a stage. Without any,
   *     it prefers the executor that has cached the shard's writes
   */
  public SparkWorkers(JavaRDD<ShardRunner> shards) {
    spark = JavaSparkContext.fromSparkContext(shards.context());
    layout =
        ShuffleLayout.of(shards.getNumPartitions(), spark.defaultParallelism(), spark.getConf());
    written = shards.mapPartitions(ShardState::open);
    delivered = written;
    spark.sc().addSparkListener(failures);
    spark.sc().addSparkListener(zombies);
  }

  @Override
  public Sharding sharding() {
    return new Sharding(layout.shards());
  }

  /**
   * @throws StageFailedException once Spark has used up its attempts. Close these workers then
   */
  @Override
  public Tally run(Stage stage) {
    long began = System.nanoTime();
    TaskReports accumulator = new TaskReports(layout.shards());
    spark.sc().register(accumulator);
    reports.add(accumulator);
    JavaRDD<Tuple2<Integer, byte[]>> output =
        shuffle(
            delivered.mapPartitionsToPair(new StageTask(stage, layout, accumulator)),
            layout.partitions());
    materialize(stage.name(), output, accumulator);

    List<TaskReport> inOrderOfArrival = accumulator.value();
    TaskReport[] byShard = new TaskReport[layout.shards()];
    String lastExecutor = null;
    for (TaskReport report : inOrderOfArrival) {
      if (byShard[report.shard()] == null) {
        byShard[report.shard()] = report;
        lastExecutor = report.executor();
      }
    }
    List<TaskReport> tasks = List.of(byShard);
    deliver(output, tasks);
    completed.add(new CompletedStage(stage.name(), System.nanoTime() - began, tasks, lastExecutor));
    checkReruns();
    Tally tally = new Tally();
    tasks.forEach(task -> tally.add(task.tally()));
    return tally;
  }

  /**
   * Only an action starts a map stage, so this one counts a partition that is always empty. Nothing
   * waits for that count, which is a further Spark stage.
   */
  private void materialize(
      String name, JavaRDD<Tuple2<Integer, byte[]>> output, TaskReports accumulator) {
    int empty = layout.emptyPartition();
    spark.setInterruptOnCancel(true);
    spark.setJobDescription(name);
    Future<Long> job = select(output, new ShuffleLayout.Range(empty, empty + 1)).countAsync();
    failures.watch(job);
    jobs.add(job);
    try {
      while (!accumulator.awaitAll(POLL_MILLIS)) {
        if (job.isDone()) {
          job.get();
          return;
        }
      }
    } catch (ExecutionException | CancellationException e) {
      throw failures.explain(name, e);
    } catch (InterruptedException e) {
      job.cancel(true);
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted during " + name, e);
    }
  }

  /** Splits a stage's output into the writes, which all later stages read, and the next's mail. */
  private void deliver(JavaRDD<Tuple2<Integer, byte[]>> output, List<TaskReport> tasks) {
    if (tasks.stream().anyMatch(task -> task.bytesWritten() > 0)) {
      JavaRDD<Tuple2<Integer, byte[]>> writes =
          select(output, layout.writes()).persist(StorageLevel.MEMORY_AND_DISK());
      cached.add(writes);
      written = written.zipPartitions(writes, ShardState.Add.WRITES);
    }
    delivered = written;
    Set<Route> routes = EnumSet.noneOf(Route.class);
    List<Packet> piggyback = new ArrayList<>();
    for (TaskReport task : tasks) {
      routes.add(layout.route(task.bytesSent()));
      PacketBatches.decode(task.piggyback(), piggyback);
    }
    if (!piggyback.isEmpty()) {
      addMail(byRecipient(piggyback));
    }
    if (routes.contains(Route.DIRECT)) {
      addMail(select(output, layout.direct()));
    }
    if (routes.contains(Route.RELAYED)) {
      addMail(
          shuffle(
              select(output, layout.relays()).mapPartitionsToPair(SparkWorkers::relay),
              layout.shards()));
    }
  }

  private void addMail(JavaRDD<Tuple2<Integer, byte[]>> batches) {
    delivered = delivered.zipPartitions(batches, ShardState.Add.MAIL);
  }

  /** Spark sends each partition of such an RDD with its task. */
  private JavaRDD<Tuple2<Integer, byte[]>> byRecipient(List<Packet> packets) {
    Map<Integer, List<Packet>> byShard = packets.stream().collect(groupingBy(Packet::to));
    List<Tuple2<Integer, byte[]>> batches = new ArrayList<>();
    for (int shard = 0; shard < layout.shards(); shard++) {
      batches.add(
          new Tuple2<>(shard, PacketBatches.encode(byShard.getOrDefault(shard, List.of()))));
    }
    return spark.parallelize(batches, layout.shards());
  }

  private static Iterator<Tuple2<Integer, byte[]>> relay(
      Iterator<Tuple2<Integer, byte[]>> batches) {
    List<Packet> packets = new ArrayList<>();
    batches.forEachRemaining(batch -> PacketBatches.decode(batch._2(), packets));
    return PacketBatches.encode(packets, Packet::to);
  }

  /** A rerun that differs from the first run would double or drop mentions. */
  private void checkReruns() {
    for (int stage = 0; stage < completed.size(); stage++) {
      for (TaskReport rerun : reports.get(stage).value()) {
        TaskReport first = completed.get(stage).tasks().get(rerun.shard());
        if (rerun.bytesSent() != first.bytesSent()
            || rerun.bytesWritten() != first.bytesWritten()) {
          throw new IllegalStateException(
              "Stage %s is not deterministic: two runs on shard %d differ in the size of their output"
                  .formatted(completed.get(stage).name(), rerun.shard()));
        }
      }
    }
  }

  /** A record's key is its partition. */
  private JavaRDD<Tuple2<Integer, byte[]>> shuffle(
      JavaPairRDD<Integer, byte[]> input, int partitions) {
    JavaRDD<Tuple2<Integer, byte[]>> output =
        JavaPairRDD.toRDD(input.partitionBy(new HashPartitioner(partitions))).toJavaRDD();
    shuffles.add(new Shuffle(input, output));
    return output;
  }

  private static JavaRDD<Tuple2<Integer, byte[]>> select(
      JavaRDD<Tuple2<Integer, byte[]>> all, ShuffleLayout.Range range) {
    return all.wrapRDD(PartitionPruningRDD.create(all.rdd(), new InRange(range)));
  }

  private record InRange(ShuffleLayout.Range range)
      implements Function1<Object, Object>, Serializable {
    @Override
    public Object apply(Object partition) {
      return (int) partition >= range.first() && (int) partition < range.end();
    }
  }

  /** Each shard as the stages so far have left it, one in each partition, to read results from. */
  public JavaRDD<ShardState> shards() {
    return written;
  }

  public List<CompletedStage> completed() {
    return List.copyOf(completed);
  }

  /** Has the executors drop the cached writes and the shuffle files, without waiting for them. */
  @Override
  public void close() {
    spark.sc().removeSparkListener(failures);
    spark.sc().removeSparkListener(zombies);
    if (spark.sc().isStopped()) {
      return;
    }
    // They would miss the files that are deleted here, and Spark would exclude healthy executors.
    zombies.ids().forEach(id -> spark.sc().killTaskAttempt(id, true, "its job has ended"));
    endJobs();
    cached.forEach(writes -> writes.unpersist(false));
    for (Shuffle shuffle : shuffles) {
      // Spark would clean all ancestors too, once for every path to them, and the paths double
      // with each stage. It stops at an RDD that is marked as persistent. Nothing is stored.
      shuffle.input().persist(StorageLevel.DISK_ONLY());
      shuffle.output().rdd().cleanShuffleDependencies(false);
    }
  }

  /** A count that outlived its shuffle would have Spark compute all the stages again. */
  private void endJobs() {
    for (Future<Long> job : jobs) {
      try {
        job.get(LAST_COUNT_MILLIS, TimeUnit.MILLISECONDS);
      } catch (ExecutionException | CancellationException | TimeoutException e) {
        job.cancel(true);
      } catch (InterruptedException e) {
        job.cancel(true);
        Thread.currentThread().interrupt();
      }
    }
  }
}
