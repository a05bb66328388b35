package coref.inference.stages.refit;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.inference.context.RoundContext;
import coref.inference.entities.StoredEntity;
import coref.inference.subentities.MoveUnit;
import coref.inference.subentities.SubEntityCollapser;
import coref.inference.subentities.UnpackedEntity;
import coref.inference.superentities.SuperEntity;
import coref.inference.superentities.SuperEntityWorker;
import coref.inference.updates.EntityUpdates;
import coref.inference.updates.SubEntityExpander;
import coref.inference.updates.SummaryRevision;
import coref.model.Summary;
import java.util.List;

/**
 * Builds the entities that {@link SummarizeForRefitStage} describes, and counts their score.
 * Nothing is moved.
 */
public record RescoreEntitiesStage(RoundContext context) implements Stage {
  /** How many of the entities had no row yet. */
  public static final String CREATED = "created";

  /** How many of the entities the model takes for {@linkplain #isCrowd crowds of strangers}. */
  public static final String CROWDS = "crowds";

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
          if (!SubEntityCollapser.areBelowLimit(units) && isCrowd(worker.load(id))) {
            counters.add(CROWDS, 1);
          }
        });
    worker.report(counters);
  }

  /** Whether it has no room for all its parties, and many of its mentions would be better apart. */
  private static boolean isCrowd(StoredEntity entity) {
    if (!SubEntityExpander.isFull(entity.units())) {
      return false;
    }
    Summary whole = entity.summary();
    return entity.units().stream()
            .filter(unit -> unit.summary().score() < 0 || whole.gainOfSubset(unit.summary()) < 0)
            .mapToLong(MoveUnit::size)
            .sum()
        > SubEntityCollapser.MAX_UNITS;
  }
}
