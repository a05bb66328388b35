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
import org.apache.spark.Dependency;
import org.apache.spark.Partition;
import org.apache.spark.SparkContext;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.util.CollectionAccumulator;
import scala.Product2;
import scala.collection.Iterator;
import scala.collection.immutable.Seq;
import scala.reflect.ClassTag;

/** One stage as Spark sees it: a partition for each shard, and the shuffles that it may read. */
final class StageRdd extends RDD<Product2<Integer, Object>> {
  private static final long serialVersionUID = 1L;

  /**
   * What all of the stage's tasks share.
   *
   * @param number counts the driver's stages
   * @param earlier the outputs of the epoch's stages so far
   * @param hasMail whether the last of those sent anything
   */
  record Plan(
      Stage stage, Sharding sharding, int number, List<StageOutput> earlier, boolean hasMail)
      implements Serializable {}

  /**
   * What is one task's own.
   *
   * @param wroteIn which of the earlier stages changed this shard
   */
  record ShardPartition(int index, List<Segment> base, BitSet wroteIn) implements Partition {}

  private final Plan plan;
  private final CollectionAccumulator<Outcome> outcomes;
  private final transient List<ShardPartition> shards;
  private final transient Crew crew;

  StageRdd(
      SparkContext spark,
      List<Dependency<?>> inputs,
      Plan plan,
      List<ShardPartition> shards,
      Crew crew) {
    super(spark, asScala(inputs).toList(), ClassTag.apply(Product2.class));
    this.plan = plan;
    this.outcomes = spark.collectionAccumulator();
    this.shards = shards;
    this.crew = crew;
  }

  @Override
  public Partition[] getPartitions() {
    return shards.toArray(Partition[]::new);
  }

  /** Spark asks anew for each attempt, also when it computes lost output again. */
  @Override
  public Seq<String> getPreferredLocations(Partition shard) {
    return asScala(crew.locations(shard.index())).toList();
  }

  @Override
  public Iterator<Product2<Integer, Object>> compute(Partition partition, TaskContext task) {
    Worker worker = Worker.ofThisProcess();
    worker.stallGuard().watch(task);
    long began = System.nanoTime();
    ShardPartition shard = (ShardPartition) partition;
    ShardTask.Result result =
        new ShardTask(plan.stage(), plan.sharding(), shard.index(), shard.base())
            .run(worker.site(), earlierWrites(shard, worker.writes(), task), mail(shard, task));
    worker.writes().put(plan.number(), shard.index(), result.writes());
    outcomes.add(Outcome.of(shard.index(), worker.node(), result, System.nanoTime() - began));
    return asScala(
        StageOutput.records(result.packets(), result.writes(), plan.sharding().shards())
            .iterator());
  }

  private List<Writes> earlierWrites(ShardPartition shard, WritesCache cache, TaskContext task) {
    cache.dropBefore(plan.number() - plan.earlier().size());
    List<Writes> writes = new ArrayList<>();
    for (StageOutput output : shard.wroteIn().stream().mapToObj(plan.earlier()::get).toList()) {
      writes.add(
          cache.get(output.stage(), shard.index(), () -> output.writesOf(shard.index(), task)));
    }
    return writes;
  }

  private List<Packet> mail(ShardPartition shard, TaskContext task) {
    return plan.hasMail()
        ? plan.earlier().get(plan.earlier().size() - 1).packetsTo(shard.index(), task)
        : List.of();
  }

  /** One for each shard, in order, although a task that ran twice has reported twice. */
  List<Outcome> outcomes() {
    Outcome[] byShard = new Outcome[shards.size()];
    outcomes.value().forEach(outcome -> byShard[outcome.shard()] = outcome);
    return List.of(byShard);
  }
}
