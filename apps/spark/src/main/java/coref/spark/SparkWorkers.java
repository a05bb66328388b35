package coref.spark;

import static java.util.stream.Collectors.groupingBy;

import coref.dataflow.Counters;
import coref.dataflow.Packet;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.dataflow.StageOrder;
import coref.dataflow.Workers;
import coref.spark.ShuffleLayout.Delivery;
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
import org.apache.spark.HashPartitioner;
import org.apache.spark.api.java.JavaPairRDD;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.api.java.function.PairFlatMapFunction;
import org.apache.spark.rdd.PartitionPruningRDD;
import org.apache.spark.rdd.RDD;
import org.apache.spark.storage.StorageLevel;
import scala.Function1;
import scala.Tuple2;

/**
 * Runs each stage as one Spark job, with a task for each shard. A stage's messages and its writes
 * both go into one shuffle, so all state is in Spark's lineage: scheduling, retries, speculation
 * and the recomputation of lost output are Spark's. Counters return by accumulator.
 */
public final class SparkWorkers implements Workers {
  private static final long POLL_MILLIS = 100;

  private record CompletedStage(String name, List<TaskReport> tasks) {}

  private final JavaSparkContext spark;
  private final RDD<ShardRunner> runners;
  private final ShuffleLayout layout;
  private final StageOrder order = new StageOrder();
  private final TaskFailureListener failures = new TaskFailureListener();
  private final List<CompletedStage> completed = new ArrayList<>();

  /** Of the stages so far that wrote anything. */
  private final List<RDD<Tuple2<Integer, byte[]>>> writes = new ArrayList<>();

  /** By stage. Spark holds them weakly, and a task of any earlier stage may have to run again. */
  private final List<TaskReportAccumulator> reports = new ArrayList<>();

  /** The shards with those writes, and the last stage's messages. */
  private JavaRDD<ShardState> delivered;

  /**
   * A task prefers the executor that has cached its shard's writes.
   *
   * @param shards one runner in each partition, in the order of the shards
   */
  public SparkWorkers(JavaRDD<ShardRunner> shards) {
    spark = JavaSparkContext.fromSparkContext(shards.context());
    runners = shards.rdd();
    layout =
        ShuffleLayout.of(shards.getNumPartitions(), spark.defaultParallelism(), spark.getConf());
    delivered = shards();
    spark.sc().addSparkListener(failures);
  }

  @Override
  public Sharding sharding() {
    return new Sharding(layout.shards());
  }

  /**
   * @throws StageFailedException once Spark has used up its attempts
   */
  @Override
  public Counters run(Stage stage) {
    order.advanceTo(stage);
    TaskReportAccumulator accumulator = new TaskReportAccumulator(layout.shards());
    spark.sc().register(accumulator);
    reports.add(accumulator);
    RDD<Tuple2<Integer, byte[]>> output =
        shuffle(
            delivered.mapPartitionsToPair(new StageTask(stage, layout, accumulator)),
            layout.partitions());
    materialize(stage.name(), output, accumulator);

    List<TaskReport> inOrderOfArrival = accumulator.value();
    TaskReport[] byShard = new TaskReport[layout.shards()];
    for (TaskReport report : inOrderOfArrival) {
      if (byShard[report.shard()] == null) {
        byShard[report.shard()] = report;
      }
    }
    List<TaskReport> tasks = List.of(byShard);
    keepWrites(output, tasks);
    deliverMessages(output, tasks);
    completed.add(new CompletedStage(stage.name(), tasks));
    checkReruns();
    Counters counters = new Counters();
    tasks.forEach(task -> counters.add(task.counters()));
    return counters;
  }

  /** Returns with the map stage. Nothing waits for the count, which is a further Spark stage. */
  private void materialize(String name, RDD<?> output, TaskReportAccumulator accumulator) {
    spark.setInterruptOnCancel(true);
    spark.setJobDescription(name);
    Future<Long> job = new AfterShuffleRdd(output).toJavaRDD().countAsync();
    failures.watch(job);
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

  private void keepWrites(RDD<Tuple2<Integer, byte[]>> output, List<TaskReport> tasks) {
    if (tasks.stream().anyMatch(task -> task.bytesWritten() > 0)) {
      writes.add(select(output, layout.writes()).persist(StorageLevel.MEMORY_AND_DISK()));
    }
  }

  private void deliverMessages(RDD<Tuple2<Integer, byte[]>> output, List<TaskReport> tasks) {
    Set<Delivery> routes = EnumSet.noneOf(Delivery.class);
    List<Packet> piggyback = new ArrayList<>();
    for (TaskReport task : tasks) {
      routes.add(layout.route(task.bytesSent()));
      PacketBatches.decode(task.piggyback(), piggyback);
    }
    List<RDD<Tuple2<Integer, byte[]>>> messages = new ArrayList<>();
    if (routes.contains(Delivery.DIRECT)) {
      messages.add(select(output, layout.direct()));
    }
    if (routes.contains(Delivery.RELAYED)) {
      JavaRDD<Tuple2<Integer, byte[]>> relays = select(output, layout.relays()).toJavaRDD();
      messages.add(shuffle(relays.mapPartitionsToPair(new RelayFunction()), layout.shards()));
    }
    delivered = shardsWith(messages, piggyback);
  }

  private JavaRDD<ShardState> shardsWith(
      List<RDD<Tuple2<Integer, byte[]>>> messages, List<Packet> piggyback) {
    Map<Integer, List<Packet>> byShard = piggyback.stream().collect(groupingBy(Packet::to));
    ShardStatesRdd shards =
        new ShardStatesRdd(
            runners,
            writes,
            messages,
            shard -> PacketBatches.encode(byShard.getOrDefault(shard, List.of())));
    return shards.toJavaRDD();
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
  private static RDD<Tuple2<Integer, byte[]>> shuffle(
      JavaPairRDD<Integer, byte[]> input, int partitions) {
    return input.partitionBy(new HashPartitioner(partitions)).rdd();
  }

  private static RDD<Tuple2<Integer, byte[]>> select(
      RDD<Tuple2<Integer, byte[]>> all, ShuffleLayout.PartitionRange range) {
    return PartitionPruningRDD.create(all, new InRange(range));
  }

  /** It carries several shards' messages, so it hands that on in parts, which Spark can spill. */
  private record RelayFunction()
      implements PairFlatMapFunction<Iterator<Tuple2<Integer, byte[]>>, Integer, byte[]> {
    private static final int PART_BYTES = 16 << 20;

    @Override
    public Iterator<Tuple2<Integer, byte[]>> call(Iterator<Tuple2<Integer, byte[]>> batches) {
      return PacketBatches.regroup(batches, Packet::to, PART_BYTES);
    }
  }

  private record InRange(ShuffleLayout.PartitionRange range)
      implements Function1<Object, Object>, Serializable {
    @Override
    public Object apply(Object partition) {
      return (int) partition >= range.first() && (int) partition < range.end();
    }
  }

  /** Each shard as the stages so far have left it, one in each partition, to read results from. */
  public JavaRDD<ShardState> shards() {
    return shardsWith(List.of(), List.of());
  }
}
