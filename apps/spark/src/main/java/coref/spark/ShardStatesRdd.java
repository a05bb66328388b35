package coref.spark;

import coref.dataflow.Packet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.apache.spark.Dependency;
import org.apache.spark.OneToOneDependency;
import org.apache.spark.Partition;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import scala.Tuple2;
import scala.collection.Iterator;
import scala.collection.Iterator$;
import scala.collection.immutable.Seq;
import scala.reflect.ClassTag$;

/**
 * The shards between two stages, each with its writes so far and its messages. It is like zipping
 * any number of inputs.
 */
final class ShardStatesRdd extends RDD<ShardState> implements ScalaSeqs.HasDependencies {
  private static final long serialVersionUID = 1L;

  private final RDD<ShardRunner> runners;
  private final List<RDD<Tuple2<Integer, byte[]>>> writes;
  private final List<RDD<Tuple2<Integer, byte[]>>> messages;
  private final transient IntFunction<byte[]> piggyback;

  /**
   * @param parents in the order of the dependencies
   */
  private record StatePartition(int index, Partition[] parents, byte[] piggyback)
      implements Partition {}

  /**
   * @param piggyback a shard's batch of the messages that travel with its task
   */
  ShardStatesRdd(
      RDD<ShardRunner> runners,
      List<RDD<Tuple2<Integer, byte[]>>> writes,
      List<RDD<Tuple2<Integer, byte[]>>> messages,
      IntFunction<byte[]> piggyback) {
    super(runners, ClassTag$.MODULE$.apply(ShardState.class));
    this.runners = runners;
    this.writes = new ArrayList<>(writes);
    this.messages = new ArrayList<>(messages);
    this.piggyback = piggyback;
  }

  private List<RDD<?>> parents() {
    List<RDD<?>> parents = new ArrayList<>(List.of(runners));
    parents.addAll(writes);
    parents.addAll(messages);
    return parents;
  }

  @Override
  public Seq<Dependency<?>> getDependencies() {
    return ScalaSeqs.of(
        parents().stream().<Dependency<?>>map(parent -> new OneToOneDependency<>(parent)).toList());
  }

  @Override
  public Partition[] getPartitions() {
    List<Partition[]> ofParents = parents().stream().map(RDD::partitions).toList();
    Partition[] partitions = new Partition[runners.getNumPartitions()];
    for (int shard = 0; shard < partitions.length; shard++) {
      Partition[] parents = new Partition[ofParents.size()];
      for (int parent = 0; parent < parents.length; parent++) {
        parents[parent] = ofParents.get(parent)[shard];
      }
      partitions[shard] = new StatePartition(shard, parents, piggyback.apply(shard));
    }
    return partitions;
  }

  @Override
  public Iterator<ShardState> compute(Partition partition, TaskContext context) {
    StatePartition inputs = (StatePartition) partition;
    java.util.Iterator<Partition> parents = List.of(inputs.parents()).iterator();
    ShardRunner runner = runners.iterator(parents.next(), context).next();
    List<byte[]> earlier = new ArrayList<>();
    for (RDD<Tuple2<Integer, byte[]>> stage : writes) {
      for (var records = stage.iterator(parents.next(), context); records.hasNext(); ) {
        earlier.add(records.next()._2());
      }
    }
    List<Packet> received = new ArrayList<>();
    PacketBatches.decode(inputs.piggyback(), received);
    for (RDD<Tuple2<Integer, byte[]>> batches : messages) {
      for (var records = batches.iterator(parents.next(), context); records.hasNext(); ) {
        PacketBatches.decode(records.next()._2(), received);
      }
    }
    ShardState state = new ShardState(inputs.index(), runner, earlier, received);
    return Iterator$.MODULE$.single(state);
  }
}
