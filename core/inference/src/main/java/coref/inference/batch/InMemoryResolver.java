package coref.inference.batch;

import coref.dataflow.InMemoryWorkers;
import coref.inference.context.InMemoryModelStore;
import coref.inference.context.InferenceSettings;
import coref.inference.context.ModelStore;
import coref.inference.schema.EntityIds;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ShardLookup;
import coref.model.Model;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;

/** A corpus that is resolved in this process's memory. Mentions may be added again and again. */
public final class InMemoryResolver extends BatchJob implements AutoCloseable {
  private final InMemoryWorkers workers;

  /** With a null model, one is fitted. The answer does not depend on the threads. */
  public InMemoryResolver(int shards, int threads, InferenceSettings settings, Model model) {
    this(new InMemoryWorkers(shards, threads), new InMemoryModelStore(), settings, model);
  }

  /** It closes the workers. */
  public InMemoryResolver(
      InMemoryWorkers workers, ModelStore models, InferenceSettings settings, Model model) {
    super(workers, models, settings, model);
    this.workers = workers;
  }

  /** Gives each mention's id and its entity. */
  public void forEachAssignment(ObjLongConsumer<String> consumer) {
    forEachRow((id, entity, confidence) -> consumer.accept(id, EntityIds.parse(entity)));
  }

  /** Gives each mention's row of the result. */
  public void forEachRow(RowConsumer consumer) {
    for (int shard = 0; shard < workers.sharding().shards(); shard++) {
      forEachRow(new ShardLookup(workers.rows(shard), resolution()), consumer);
    }
  }

  /** Gives the handles of each entity's mentions, and its id. */
  public void forEachEntity(ObjLongConsumer<long[]> consumer) {
    snapshot().forEachEntity(consumer);
  }

  /** The bodies that lost to another with the same id and revision. */
  public List<Mention> conflicts() {
    List<Mention> conflicts = new ArrayList<>();
    snapshot()
        .forEachRow(
            InferenceTables.CONFLICTS, (row, key) -> conflicts.add(ShardLookup.mentionOf(row)));
    return conflicts;
  }

  /** The shard that holds the key. */
  public ShardLookup shardFor(long key) {
    return snapshot().shardFor(key);
  }

  public SnapshotRows snapshot() {
    return new SnapshotRows(workers.sharding(), workers::rows, resolution());
  }

  @Override
  public void close() {
    workers.close();
  }
}
