package coref.inference.stages.refit;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.inference.context.RoundContext;
import coref.inference.entities.StoredEntity;
import coref.inference.subentities.MoveUnit;
import coref.inference.subentities.UnpackedEntity;
import coref.inference.superentities.SuperEntity;
import coref.inference.superentities.SuperEntityWorker;
import coref.inference.updates.EntityUpdates;
import coref.inference.updates.SummaryRevision;
import java.util.List;

/**
 * Builds the entities that {@link SummarizeForRefitStage} describes, and counts their score.
 * Nothing is moved.
 */
public record RescoreEntitiesStage(RoundContext context) implements Stage {
  /** How many of the entities had no row yet. */
  public static final String CREATED = "created";

  @Override
  public Channels channels() {
    return SuperEntityWorker.channels(context)
        .sends(EntityUpdates.PAGE_REMOVALS)
        .reads(SummaryRevision.CHANNEL);
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    SuperEntityWorker worker = new SuperEntityWorker(context, shard, exchange);
    exchange.forEachKey(
        SummaryRevision.CHANNEL,
        (id, revisions) -> {
          StoredEntity stored = worker.load(id);
          StoredEntity entity = stored == null ? StoredEntity.empty(id, worker.model()) : stored;
          counters.add(CREATED, stored == null ? 1 : 0);
          worker.subtractScore(entity);
          List<MoveUnit> units =
              SummaryRevision.remaining(entity, revisions, worker.model(), exchange);
          units.addAll(SummaryRevision.added(entity, revisions, worker.model(), exchange));
          List<UnpackedEntity> start =
              units.isEmpty() ? List.of() : List.of(UnpackedEntity.of(units, worker.model()));
          worker.storeUnchanged(
              new SuperEntity(id, List.of(entity), start, true, SuperEntityWorker.NO_KEYS));
        });
    worker.report(counters);
  }
}
