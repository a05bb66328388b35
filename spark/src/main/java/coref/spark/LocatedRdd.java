package coref.spark;

import java.util.List;
import java.util.function.IntFunction;
import org.apache.spark.Partition;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.rdd.RDD;
import scala.collection.Iterator;
import scala.collection.immutable.Seq;

/** Another RDD, with preferred locations. On Scala 2.12 Spark does not see them. */
final class LocatedRdd<T> extends RDD<T> {
  private static final long serialVersionUID = 1L;

  private final RDD<T> records;
  private final transient IntFunction<List<String>> locations;

  /**
   * @param locations is asked whenever Spark submits a stage, also one that it has to run again
   */
  LocatedRdd(JavaRDD<T> records, IntFunction<List<String>> locations) {
    super(records.rdd(), records.classTag());
    this.records = records.rdd();
    this.locations = locations;
  }

  @Override
  public Partition[] getPartitions() {
    return records.partitions();
  }

  @Override
  public Seq<String> getPreferredLocations(Partition partition) {
    return ScalaSeqs.of(locations.apply(partition.index()));
  }

  @Override
  public Iterator<T> compute(Partition partition, TaskContext context) {
    return records.iterator(partition, context);
  }
}
