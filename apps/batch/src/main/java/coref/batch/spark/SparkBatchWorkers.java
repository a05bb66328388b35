package coref.batch.spark;

import coref.dataflow.BatchWorkers;
import coref.dataflow.Counters;
import coref.dataflow.Packet;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.spark.ShardRunner;
import coref.spark.ShardState;
import coref.spark.SparkWorkers;
import coref.store.worker.DropScratchTablesStage;
import coref.store.worker.ShardTask;
import coref.store.worker.StageWrites;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;

/** Shards that have no segments: all their rows are the stages' writes, in Spark's lineage. */
final class SparkBatchWorkers implements BatchWorkers {
  private final SparkWorkers workers;

  private record InMemoryShardRunner(Sharding sharding, int shard) implements ShardRunner {
    @Override
    public Result run(Stage stage, List<byte[]> earlierWrites, List<Packet> received) {
      ShardTask.Result result =
          new ShardTask(stage, sharding, shard, List.of())
              .runWithoutStorage(earlierWrites.stream().map(StageWrites::new).toList(), received);
      return new Result(result.writes().bytes(), result.packets(), result.counters());
    }
  }

  SparkBatchWorkers(JavaSparkContext spark, int shards) {
    Sharding sharding = new Sharding(shards);
    List<ShardRunner> runners =
        IntStream.range(0, shards)
            .<ShardRunner>mapToObj(i -> new InMemoryShardRunner(sharding, i))
            .toList();
    workers = new SparkWorkers(spark.parallelize(runners, shards));
  }

  @Override
  public Sharding sharding() {
    return workers.sharding();
  }

  @Override
  public Counters run(Stage stage) {
    return workers.run(stage);
  }

  @Override
  public void endEpoch() {
    workers.run(new DropScratchTablesStage());
  }

  /** One shard in each partition, in their order. */
  JavaRDD<ShardState> shards() {
    return workers.shards();
  }
}
