package coref.cluster.spark;

import static scala.jdk.javaapi.CollectionConverters.asScala;

import coref.inference.stage.Packet;
import coref.inference.stage.Sharding;
import coref.inference.stage.Stage;
import coref.store.Segment;
import coref.store.epoch.ShardTask;
import coref.store.epoch.Writes;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.spark.Dependency;
import org.apache.spark.Partition;
import org.apache.spark.SparkContext;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.util.CollectionAccumulator;
import scala.Product2;
import scala.Tuple2;
import scala.collection.Iterator;
import scala.collection.immutable.Seq;
import scala.reflect.ClassTag;

/** One stage as Spark sees it: a partition for each task, and the shuffles that it may read. */
final class StageRdd extends RDD<Product2<Integer, Object>> {
  private static final long serialVersionUID = 1L;

  /**
   * What all of the stage's tasks share.
   *
   * @param number counts the driver's stages
   * @param taskOf for each shard, the task that runs it
   * @param earlier the outputs of the epoch's stages so far
   * @param hasMail whether the last of those sent anything
   */
  record Plan(
      Stage stage, int number, int[] taskOf, int tasks, List<StageOutput> earlier, boolean hasMail)
      implements Serializable {}

  /**
   * Where a shard's rows are.
   *
   * @param wroteIn which of the earlier stages changed it
   */
  record ShardInput(int index, List<Segment> base, BitSet wroteIn) implements Serializable {}

  private record Task(int index, List<ShardInput> shards) implements Partition {}

  private final Plan plan;
  private final CollectionAccumulator<Outcome> outcomes;
  private final transient List<List<ShardInput>> tasks;
  private final transient Bundles bundles;

  StageRdd(
      SparkContext spark,
      List<Dependency<?>> dependencies,
      Plan plan,
      List<List<ShardInput>> tasks,
      Bundles bundles) {
    super(spark, asScala(dependencies).toList(), ClassTag.apply(Product2.class));
    this.plan = plan;
    this.outcomes = spark.collectionAccumulator();
    this.tasks = tasks;
    this.bundles = bundles;
  }

  @Override
  public Partition[] getPartitions() {
    return IntStream.range(0, tasks.size())
        .mapToObj(i -> new Task(i, tasks.get(i)))
        .toArray(Partition[]::new);
  }

  /** Spark asks anew for each attempt, also when it computes lost output again. */
  @Override
  public Seq<String> getPreferredLocations(Partition task) {
    return asScala(bundles.locations(task.index())).toList();
  }

  @Override
  public Iterator<Product2<Integer, Object>> compute(Partition partition, TaskContext context) {
    Worker worker = Worker.ofThisProcess();
    worker.stallGuard().watch(context);
    worker.leaveEpochsBefore(plan.number() - plan.earlier().size());
    List<Packet> mail =
        plan.hasMail() ? plan.earlier().get(plan.earlier().size() - 1).packets(context) : List.of();
    List<Product2<Integer, Object>> output = new ArrayList<>();
    long bytes = 0;
    for (ShardInput shard : ((Task) partition).shards()) {
      ShardTask.Result result =
          new ShardTask(
                  plan.stage(), new Sharding(plan.taskOf().length), shard.index(), shard.base())
              .run(
                  worker.site(),
                  earlierWrites(shard, worker.writes(), context),
                  mail.stream().filter(packet -> packet.to() == shard.index()).toList());
      result
          .packets()
          .forEach(packet -> output.add(new Tuple2<>(plan.taskOf()[packet.to()], packet)));
      if (!result.writes().isEmpty()) {
        worker.writes().put(plan.number(), shard.index(), result.writes());
        var written = new StageOutput.Written(shard.index(), result.writes());
        output.add(new Tuple2<>(StageOutput.writesPartition(plan.tasks()), written));
      }
      Outcome outcome = Outcome.of(shard.index(), worker.node(), result);
      outcomes.add(outcome);
      bytes += outcome.bytesSent() + result.writes().bytes().length;
    }
    worker.requireRoom(bytes);
    return asScala(output.iterator());
  }

  private List<Writes> earlierWrites(ShardInput shard, WritesCache cache, TaskContext context) {
    return shard.wroteIn().stream()
        .mapToObj(plan.earlier()::get)
        .map(
            output ->
                cache.get(
                    output.stage(), shard.index(), () -> output.writesOf(shard.index(), context)))
        .toList();
  }

  /** One for each shard, in order, although a task that ran twice has reported twice. */
  List<Outcome> outcomes() {
    Outcome[] byShard = new Outcome[plan.taskOf().length];
    outcomes.value().forEach(outcome -> byShard[outcome.shard()] = outcome);
    return List.of(byShard);
  }
}
