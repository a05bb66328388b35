package coref.inference.stages.idle;

import coref.common.ThreadPools;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.inference.context.RoundContext;
import coref.inference.entities.StoredEntity;
import coref.inference.sampler.Sampler;
import coref.inference.schema.ResolutionState.Slice;
import coref.inference.superentities.SuperEntity;
import coref.inference.superentities.SuperEntityWorker;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;

/** Samples each entity of a slice by itself, to find those that should be split. */
record ResampleEntitiesStage(RoundContext context, Slice slice) implements Stage {
  /** A larger entity would hold up its task. */
  private static final int MAX_MENTIONS = 4096;

  @Override
  public Channels channels() {
    return SuperEntityWorker.channels(context);
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    long first = shard.sharding().firstKey(shard.index());
    long span = shard.sharding().lastKey(shard.index()) - first;
    LongArrayList ids = new LongArrayList();
    shard.scan(
        context.tables().entities(),
        first + slice.first(span),
        first + slice.last(span),
        (id, row) -> ids.add(id));
    SuperEntityWorker worker = new SuperEntityWorker(context, shard, exchange);
    for (long id : ids) {
      ThreadPools.checkInterrupted();
      StoredEntity entity = worker.load(id);
      if (entity.size() > 1 && entity.size() <= MAX_MENTIONS) {
        worker.sample(
            SuperEntity.of(id, List.of(entity), SuperEntityWorker.NO_KEYS), Sampler::enqueueAll);
      }
    }
    worker.report(counters);
  }
}
