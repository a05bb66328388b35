package coref.inference.batch;

import coref.inference.context.MemoryModels;
import coref.inference.context.Settings;
import coref.inference.dataflow.LocalWorkers;
import coref.inference.schema.Lookup;
import coref.inference.schema.Members;
import coref.inference.schema.Tables;
import coref.model.Model;
import coref.model.codec.ByteReader;
import coref.model.mentions.Mention;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;

/** A corpus that is resolved in this process's memory. Mentions may be added again and again. */
public final class Resolver extends BatchJob implements AutoCloseable {
  private final LocalWorkers workers;

  /** With a null model, one is fitted. The answer does not depend on the threads. */
  public Resolver(int shards, int threads, Settings settings, Model model) {
    this(new LocalWorkers(shards, threads), settings, model);
  }

  private Resolver(LocalWorkers workers, Settings settings, Model model) {
    super(workers, new MemoryModels(), settings, model);
    this.workers = workers;
  }

  /** Gives each mention's id and its entity. */
  public void forEachAssignment(ObjLongConsumer<String> consumer) {
    for (int shard = 0; shard < workers.sharding().shards(); shard++) {
      forEachAssignment(new Lookup(workers.rows(shard), resolution()), consumer);
    }
  }

  /** Gives the handles of each entity's mentions, and its id. */
  public void forEachEntity(ObjLongConsumer<long[]> consumer) {
    for (int shard = 0; shard < workers.sharding().shards(); shard++) {
      workers
          .rows(shard)
          .scan(
              Tables.of(resolution().generation()).entities(),
              (entity, row) -> {
                Members members = Members.readFrom(new ByteReader(row));
                LongArrayList handles = new LongArrayList(members.handles());
                for (Members.Page page : members.pages()) {
                  handles.addElements(handles.size(), at(page.id()).page(page.id()));
                }
                consumer.accept(handles.toLongArray(), entity);
                return true;
              });
    }
  }

  /** The bodies that lost to another with the same id and revision. */
  public List<Mention> conflicts() {
    List<Mention> conflicts = new ArrayList<>();
    for (int shard = 0; shard < workers.sharding().shards(); shard++) {
      workers
          .rows(shard)
          .scan(Tables.CONFLICTS, (key, row) -> conflicts.add(Lookup.mentionOf(row)));
    }
    return conflicts;
  }

  /** The shard that holds the key. */
  public Lookup at(long key) {
    return new Lookup(workers.rows(workers.sharding().shardOf(key)), resolution());
  }

  @Override
  public void close() {
    workers.close();
  }
}
