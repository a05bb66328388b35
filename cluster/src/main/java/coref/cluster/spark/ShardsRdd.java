package coref.cluster.spark;

import coref.inference.dataflow.Packet;
import coref.inference.dataflow.Sharding;
import coref.inference.dataflow.Stage;
import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
import coref.spark.ShardRunner;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import coref.store.worker.ShardTask;
import java.io.IOException;
import java.util.List;
import org.apache.spark.Dependency;
import org.apache.spark.Partition;
import org.apache.spark.SparkContext;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import scala.collection.Iterator;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;
import scala.reflect.ClassTag;

/**
 * The shards of a snapshot, one in each partition. Only their lists of segments pass through Spark.
 * The files are on the holders' disks, and any other node can fetch them.
 */
final class ShardsRdd extends RDD<ShardRunner> {
  private static final long serialVersionUID = 1L;

  private final transient Manifest base;
  private final transient long attempt;

  ShardsRdd(SparkContext spark, Manifest base, long attempt) {
    super(spark, seq(List.<Dependency<?>>of()), ClassTag.apply(ShardRunner.class));
    this.base = base;
    this.attempt = attempt;
  }

  private record StoredShard(int index, Sharding sharding, long attempt, byte[] segments)
      implements Partition, ShardRunner {
    @Override
    public Result run(Stage stage, List<byte[]> earlierWrites, List<Packet> received)
        throws IOException {
      List<Segment> base = Segment.read(new ByteReader(segments));
      ShardTask task = new ShardTask(stage, sharding, index, base);
      return NodeExecutor.ofThisProcess().run(task, attempt, earlierWrites, received);
    }
  }

  @Override
  public Partition[] getPartitions() {
    Partition[] partitions = new Partition[base.sharding().shards()];
    for (int shard = 0; shard < partitions.length; shard++) {
      ByteWriter segments = new ByteWriter();
      Segment.write(base.segments().get(shard), segments);
      partitions[shard] = new StoredShard(shard, base.sharding(), attempt, segments.toBytes());
    }
    return partitions;
  }

  @Override
  public Iterator<ShardRunner> compute(Partition shard, TaskContext context) {
    return seq(List.of((ShardRunner) shard)).iterator();
  }

  private static <T> Seq<T> seq(List<T> list) {
    return CollectionConverters.asScala(list).toList();
  }
}
