package coref.spark;

import org.apache.spark.Partition;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import scala.collection.Iterator;
import scala.collection.Iterator$;
import scala.reflect.ClassTag$;

/**
 * One empty partition that depends on a shuffle, and reads none of it. Only an action starts a map
 * stage, and counting this is the cheapest.
 */
final class AfterShuffleRdd extends RDD<Object> {
  private static final long serialVersionUID = 1L;

  private record SinglePartition(int index) implements Partition {}

  AfterShuffleRdd(RDD<?> shuffled) {
    super(shuffled, ClassTag$.MODULE$.AnyRef());
  }

  @Override
  public Partition[] getPartitions() {
    return new Partition[] {new SinglePartition(0)};
  }

  @Override
  public Iterator<Object> compute(Partition only, TaskContext context) {
    return Iterator$.MODULE$.empty();
  }
}
