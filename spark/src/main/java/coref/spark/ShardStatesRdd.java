package coref.spark;

import coref.inference.dataflow.Packet;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.apache.spark.Dependency;
import org.apache.spark.OneToOneDependency;
import org.apache.spark.Partition;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.storage.StorageLevel;
import scala.Tuple2;
import scala.collection.Iterator;
import scala.collection.Iterator$;
import scala.collection.immutable.Seq;
import scala.reflect.ClassTag$;

/**
 * The shards between two stages, each with its writes so far and its messages. It is like zipping
 * those inputs, but asks Spark only for the writes that are not in the {@link WriteCache}.
 */
final class ShardStatesRdd extends RDD<ShardState> implements ScalaSeqs.HasDependencies {
  private static final long serialVersionUID = 1L;

  private final RDD<ShardRunner> runners;
  private final List<WritesRdd> writes;
  private final List<RDD<Tuple2<Integer, byte[]>>> messages;
  private final transient IntFunction<byte[]> piggyback;
  private transient volatile boolean retired;

  /**
   * One stage's writes, by shard.
   *
   * @param key theirs in the {@link WriteCache}, or null if Spark caches them
   */
  record WritesRdd(RDD<Tuple2<Integer, byte[]>> rdd, WriteCache.StageKey key)
      implements Serializable {}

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
      List<WritesRdd> writes,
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
    writes.forEach(stage -> parents.add(stage.rdd()));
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
    long startNanos = System.nanoTime();
    StatePartition inputs = (StatePartition) partition;
    java.util.Iterator<Partition> parents = List.of(inputs.parents()).iterator();
    ShardRunner runner = runners.iterator(parents.next(), context).next();
    List<byte[]> earlier = new ArrayList<>();
    for (WritesRdd stage : writes) {
      byte[] bytes = read(stage, parents.next(), context);
      if (bytes.length > 0) {
        earlier.add(bytes);
      }
    }
    List<Packet> received = new ArrayList<>();
    PacketBatches.decode(inputs.piggyback(), received);
    for (RDD<Tuple2<Integer, byte[]>> batches : messages) {
      for (var records = batches.iterator(parents.next(), context); records.hasNext(); ) {
        PacketBatches.decode(records.next()._2(), received);
      }
    }
    ShardState state = new ShardState(inputs.index(), runner, earlier, received, startNanos);
    return Iterator$.MODULE$.single(state);
  }

  private static byte[] read(WritesRdd stage, Partition shard, TaskContext context) {
    byte[] bytes = stage.key() == null ? null : WriteCache.get(stage.key(), shard.index());
    if (bytes == null) {
      bytes = new byte[0];
      for (var records = stage.rdd().iterator(shard, context); records.hasNext(); ) {
        bytes = records.next()._2();
      }
      if (stage.key() != null) {
        WriteCache.put(stage.key(), shard.index(), bytes);
      }
    }
    return bytes;
  }

  /**
   * Call it once no job needs this RDD. Spark cleans up a shuffle's ancestors once for every path
   * to them, and the paths double with each stage. It stops at an RDD that says it is persisted, so
   * this one then says so. Really persisting it would later cost a message to every executor.
   */
  void retire() {
    retired = true;
  }

  @Override
  public StorageLevel getStorageLevel() {
    return retired ? StorageLevel.DISK_ONLY() : super.getStorageLevel();
  }
}
