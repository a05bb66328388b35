package coref.inference.stages.idle;

import coref.inference.context.Context;
import coref.inference.dataflow.Mail;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.dataflow.Tally;
import coref.inference.entities.StoredEntity;
import coref.inference.sampler.Sampler;
import coref.inference.schema.Resolution.Slice;
import coref.inference.superentities.Owner;
import coref.inference.superentities.SuperEntity;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;

/** Samples each entity of a slice by itself, to find those that should be split. */
record Resample(Context context, Slice slice) implements Stage {
  /** A larger entity would hold up its task. */
  private static final int MAX_MENTIONS = 4096;

  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    long first = shard.sharding().firstKey(shard.index());
    long span = shard.sharding().lastKey(shard.index()) - first;
    LongArrayList ids = new LongArrayList();
    shard.scan(
        context.tables().entities(),
        first + slice.first(span),
        first + slice.last(span),
        (id, row) -> ids.add(id));
    Owner owner = new Owner(context, shard, mail);
    for (long id : ids) {
      IdleSearch.checkInterrupted();
      StoredEntity entity = owner.load(id);
      if (entity.size() > 1 && entity.size() <= MAX_MENTIONS) {
        owner.sample(SuperEntity.of(id, List.of(entity), Owner.NO_KEYS), Sampler::reconsiderAll);
      }
    }
    owner.report(tally);
  }
}
