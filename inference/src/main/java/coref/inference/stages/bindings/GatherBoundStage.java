package coref.inference.stages.bindings;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.inference.context.RoundContext;
import coref.inference.entities.StoredEntity;
import coref.inference.sampler.Sampler;
import coref.inference.schema.EntityIds;
import coref.inference.schema.MessageChannels;
import coref.inference.subentities.MoveUnit;
import coref.inference.subentities.UnpackedEntity;
import coref.inference.superentities.SuperEntity;
import coref.inference.superentities.SuperEntityWorker;
import coref.inference.updates.SummaryRevision;
import coref.model.Model;
import coref.model.Summary;
import coref.model.factors.ConstraintFactor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;

/**
 * Brings the mentions of each "same", the oldest first, into the entity that has most of them. An
 * entity that consists mostly of them comes whole. No other decision is broken for that: what one
 * keeps out stays out. The sampling that follows lets the mentions that are not bound follow or
 * leave.
 */
record GatherBoundStage(RoundContext context) implements Stage.MailDriven {
  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    SuperEntityWorker worker = new SuperEntityWorker(context, shard, exchange);
    Model model = worker.model();
    Map<Long, List<Long>> sames = new HashMap<>();
    exchange.forEach(
        MessageChannels.BINDING_REPORTS,
        (center, in) ->
            sames.computeIfAbsent(center, absent -> new ArrayList<>()).add(in.fixed64()));
    Map<Long, List<SummaryRevision>> extractions = extractions(exchange);
    exchange.forEachKey(
        MessageChannels.EXTRACTED_ENTITIES,
        in -> context.entity(in.fixed64(), in.bytes(), model),
        (center, before) -> {
          List<UnpackedEntity> entities = new ArrayList<>();
          for (StoredEntity entity : before) {
            worker.subtractScore(entity);
            List<SummaryRevision> extracted = extractions.getOrDefault(entity.id(), List.of());
            List<MoveUnit> units = SummaryRevision.remaining(entity, extracted, model, exchange);
            units.addAll(SummaryRevision.added(entity, extracted, model, exchange));
            entities.add(new UnpackedEntity(units, sum(units), false));
          }
          boolean moved = false;
          for (long same : sames.get(center)) {
            moved |= gather(same, entities);
          }
          for (long same : sames.get(center)) {
            RecordOutcomesStage.report(same, holders(same, entities), counters);
          }
          if (moved) {
            worker.sample(
                new SuperEntity(center, before, entities, true, SuperEntityWorker.ALL_KEYS),
                Sampler::enqueueAll);
          } else {
            worker.storeUnchanged(
                new SuperEntity(center, before, entities, true, SuperEntityWorker.NO_KEYS));
          }
        });
    worker.report(counters);
  }

  /** By entity: what takes each extracted mention off its page, and puts it back as a unit. */
  private static Map<Long, List<SummaryRevision>> extractions(Exchange exchange) {
    Map<Long, List<SummaryRevision>> byEntity = new HashMap<>();
    exchange.forEach(
        MessageChannels.EXTRACTED_MENTIONS,
        (center, in) -> {
          List<SummaryRevision> revisions =
              byEntity.computeIfAbsent(in.fixed64(), absent -> new ArrayList<>());
          SummaryRevision removal =
              new SummaryRevision(true, in.fixed64(), in.fixed64(), in.bytes());
          revisions.add(removal);
          revisions.add(
              new SummaryRevision(false, removal.handle(), EntityIds.NONE, removal.summary()));
        });
    return byEntity;
  }

  /** The one with most of the decision's mentions comes first. */
  private static List<UnpackedEntity> holders(long same, List<UnpackedEntity> entities) {
    return entities.stream()
        .filter(entity -> bound(entity.summary(), same) > 0)
        .sorted(Comparator.comparingLong(entity -> -bound(entity.summary(), same)))
        .toList();
  }

  private static long bound(Summary summary, long same) {
    return summary.constraints().bindings().mentionsOf(same);
  }

  /** Returns whether anything has moved. */
  private boolean gather(long same, List<UnpackedEntity> entities) {
    List<UnpackedEntity> holders = holders(same, entities);
    UnpackedEntity target = holders.get(0);
    long size = target.summary().size();
    for (UnpackedEntity source : holders.subList(1, holders.size())) {
      if (target.summary().sameType(source.summary())) {
        gather(same, source, target);
      }
    }
    entities.removeIf(entity -> entity.units().isEmpty());
    return target.summary().size() > size;
  }

  private void gather(long same, UnpackedEntity source, UnpackedEntity target) {
    List<MoveUnit> all = List.copyOf(source.units());
    List<MoveUnit> allowed =
        all.stream().filter(unit -> !target.summary().mustStayApartFrom(unit.summary())).toList();
    List<MoveUnit> bound =
        allowed.stream().filter(unit -> bound(unit.summary(), same) > 0).toList();
    boolean mostly = 2 * bound(source.summary(), same) > source.summary().size();
    if (bound.isEmpty()
        || (mostly && move(all, source, target))
        || move(bound, source, target)
        || move(allowed, source, target)) {
      return;
    }
    for (MoveUnit unit : bound) {
      move(List.of(unit), source, target);
    }
  }

  /** Moves the units, unless that would break a decision that holds. Returns whether it did. */
  private boolean move(List<MoveUnit> units, UnpackedEntity source, UnpackedEntity target) {
    boolean whole = units.size() == source.units().size();
    Summary moved = whole ? source.summary() : sum(units);
    ConstraintFactor held = source.summary().constraints();
    if (target.summary().mustStayApartFrom(moved)
        || held.holdsByPair(moved.constraints())
        || held.bindings()
            .dividedBy(moved.constraints().bindings())
            .anyMatch(same -> bound(target.summary(), same) == 0)) {
      return false;
    }
    target.summary().add(moved);
    target.units().addAll(units);
    if (!whole) {
      source.summary().remove(moved);
    }
    source.units().removeAll(new HashSet<>(units));
    return true;
  }

  private Summary sum(List<MoveUnit> units) {
    Summary sum = context.model().empty();
    units.forEach(unit -> sum.add(unit.summary()));
    return sum;
  }
}
