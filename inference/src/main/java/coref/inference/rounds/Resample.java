package coref.inference.rounds;

import coref.inference.hierarchy.StoredEntity;
import coref.inference.rows.Resolution.Slice;
import coref.inference.sampler.Sampler;
import coref.inference.stage.Mail;
import coref.inference.stage.Shard;
import coref.inference.stage.Stage;
import coref.inference.stage.Tally;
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
