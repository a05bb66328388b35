package coref.inference.stages.constraints;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.inference.context.CounterNames;
import coref.inference.context.RoundContext;
import coref.inference.entities.StoredEntity;
import coref.inference.moves.OwnedEntities;
import coref.inference.moves.WorkCounter;
import coref.inference.sampler.Sampler;
import coref.inference.schema.EntityIds;
import coref.inference.stages.constraints.ExtractConstrainedStage.ExtractedEntity;
import coref.inference.stages.constraints.ExtractConstrainedStage.ExtractedMention;
import coref.inference.stages.constraints.RegroupRequest.Group;
import coref.inference.subentities.MoveUnit;
import coref.inference.subentities.UnpackedEntity;
import coref.inference.superentities.SuperEntity;
import coref.inference.superentities.SuperEntityWorker;
import coref.inference.updates.EntityUpdates;
import coref.inference.updates.SummaryRevision;
import coref.model.Model;
import coref.model.Summary;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/**
 * Samples the must-link groups together with what is left of their entities. Each group starts as
 * an entity of its own, so every decision in force is obeyed from the first move.
 *
 * <p>It searches from two starts, and keeps the better. With the old entities intact, each group
 * can rejoin one. With the old entities split into their units, two mentions that are decided to be
 * different can each attract the mentions that resemble it, which no single move from the intact
 * entity would begin.
 *
 * <p>Decisions can connect any number of entities of any size, so only the smallest are sampled, up
 * to a limit in bytes. Each of the others is unpacked alone and stays whole: it loses the mentions
 * that the decisions name, and takes back those that gain by it. The largest also takes in sampled
 * entities, and so does one that {@linkplain RegroupPlan anchors} a long chain.
 */
public record RegroupConstrainedStage(RoundContext context) implements Stage {
  private static final int MAX_SOURCES = 8;

  @Override
  public Channels channels() {
    return SuperEntityWorker.channels(context)
        .sends(EntityUpdates.PAGE_REMOVALS)
        .reads(ExtractedEntity.CHANNEL, ExtractedMention.CHANNEL);
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    SuperEntityWorker worker = new SuperEntityWorker(context, shard, exchange);
    WorkCounter work = new WorkCounter();
    Long2ObjectMap<byte[]> rows = new Long2ObjectOpenHashMap<>();
    exchange.forEach(
        ExtractedEntity.CHANNEL,
        (center, entity) -> {
          exchange.budget().reserve(entity.row().length);
          rows.put(entity.id(), entity.row());
        });
    exchange.forEachKey(
        ExtractedMention.CHANNEL,
        (center, lifted) -> regroup(center, lifted, rows, worker, exchange, work, counters));
    worker.report(counters);
    CounterNames.add(work, counters);
  }

  private void regroup(
      long center,
      List<ExtractedMention> lifted,
      Long2ObjectMap<byte[]> rows,
      SuperEntityWorker worker,
      Exchange exchange,
      WorkCounter work,
      Counters counters) {
    Model model = worker.model();
    Map<Long, AffectedEntity> affected = new TreeMap<>();
    Map<Group, List<MoveUnit>> groups = new TreeMap<>(Comparator.comparingInt(Group::number));
    Function<Long, AffectedEntity> load =
        id -> {
          StoredEntity entity = context.entity(id, rows.remove(id.longValue()), model);
          return new AffectedEntity(entity, entity.indexedBytes(), new ArrayList<>());
        };
    for (ExtractedMention mention : lifted) {
      AffectedEntity from = affected.computeIfAbsent(mention.entity(), load);
      from.withdrawals.add(mention.oldSummary());
      groups
          .computeIfAbsent(mention.group(), absent -> new ArrayList<>())
          .addAll(
              SummaryRevision.added(from.entity, List.of(mention.newSummary()), model, exchange));
    }
    List<UnpackedEntity> loose = new ArrayList<>();
    groups.forEach(
        (group, units) -> {
          if (group.complete() && group.anchor() == EntityIds.NONE) {
            loose.add(UnpackedEntity.of(units, model));
          }
        });
    List<StoredEntity> before = new ArrayList<>();
    List<UnpackedEntity> whole = new ArrayList<>();
    Map<Long, AffectedEntity> anchors = new HashMap<>();
    for (Group group : groups.keySet()) {
      if (group.anchor() != EntityIds.NONE) {
        anchors.put(group.anchor(), affected.computeIfAbsent(group.anchor(), load));
        affected.remove(group.anchor());
      }
    }
    // All that share a key with a long chain would send themselves to it, at each decision. So it
    // looks for others only when a "different" no longer keeps them away.
    boolean freed = lifted.stream().anyMatch(ExtractedMention::freed);
    LongPredicate probed =
        !anchors.isEmpty() && !freed ? SuperEntityWorker.NO_KEYS : SuperEntityWorker.ALL_KEYS;
    long room =
        context.settings().chainBytes()
            - anchors.values().stream().mapToLong(anchor -> anchor.entity.bytes()).sum();
    // These come before the anchors, and are let go at once unless the heap has room for both.
    Deque<AffectedEntity> unsampled = removeTooLarge(affected);
    while (!unsampled.isEmpty()) {
      AffectedEntity large = unsampled.removeFirst();
      UnpackedEntity unpacked = ownSum(large.remaining(worker, exchange));
      // Before the sampling, which might attach them to a group that belongs elsewhere.
      absorb(unpacked, loose, unit -> unit.entity() == large.entity.id());
      if (unsampled.isEmpty() && (anchors.isEmpty() || large.entity.bytes() <= room)) {
        whole.add(unpacked);
        before.add(large.entity);
      } else {
        worker.storeUnchanged(
            new SuperEntity(center, List.of(large.entity), List.of(unpacked), true, probed));
      }
    }
    // The rest of their chains would draw them back.
    List<UnpackedEntity> incomplete = new ArrayList<>();
    groups.forEach(
        (group, units) -> {
          if (group.anchor() != EntityIds.NONE) {
            AffectedEntity anchor = anchors.get(group.anchor());
            units.addAll(0, anchor.remaining(worker, exchange));
            UnpackedEntity unpacked = ownSum(units);
            absorb(unpacked, loose, unit -> unit.entity() == group.anchor());
            (group.complete() ? whole : incomplete).add(unpacked);
            before.add(anchor.entity);
          } else if (!group.complete()) {
            incomplete.add(ownSum(units));
          }
        });
    List<List<MoveUnit>> remainders = new ArrayList<>();
    for (AffectedEntity one : affected.values()) {
      before.add(one.entity);
      List<MoveUnit> remaining = one.remaining(worker, exchange);
      if (isBound(remaining)) {
        takeBackBound(ownSum(remaining), loose);
      }
      remainders.add(remaining);
    }
    List<List<MoveUnit>> intact =
        new ArrayList<>(loose.stream().map(UnpackedEntity::units).toList());
    List<List<MoveUnit>> inPieces = new ArrayList<>(intact);
    for (List<MoveUnit> remaining : remainders) {
      intact.add(remaining);
      if (isBound(remaining)) {
        inPieces.add(remaining);
      } else {
        remaining.forEach(unit -> inPieces.add(List.of(unit)));
      }
    }
    intact.removeIf(List::isEmpty);
    List<UnpackedEntity> after = new ArrayList<>();
    if (!intact.isEmpty()) {
      OwnedEntities one = search(intact, false, center, work);
      OwnedEntities other = search(inPieces, true, center, work);
      // Only the first start obeys the decisions on the mentions that were not extracted.
      boolean better = other.score() > one.score() && obeyed(other) >= obeyed(one);
      after.addAll((better ? other : one).entities());
    }
    whole.sort(Comparator.comparingLong(entity -> entity.summary().size()));
    for (UnpackedEntity entity : whole) {
      absorb(entity, after, unit -> true);
      after.add(entity);
    }
    after.addAll(incomplete);
    worker.storeUnchanged(new SuperEntity(center, before, after, true, probed));
  }

  /** Whether a "same" on entities binds any of the units. */
  private static boolean isBound(List<MoveUnit> units) {
    return units.stream()
        .anyMatch(
            unit ->
                unit.summary().isConstrained()
                    && unit.summary().constraints().bindings().sames().findAny().isPresent());
  }

  /**
   * Moves the groups that are bound to the entity into it, unless a "different" keeps them out.
   * That is only a start: it spares most revisions a {@link GatherPlan}, and settles that plan's
   * ties by the evidence.
   */
  private static void takeBackBound(UnpackedEntity entity, List<UnpackedEntity> groups) {
    List<UnpackedEntity> bound = new ArrayList<>();
    groups.removeIf(group -> entity.summary().isBoundTo(group.summary()) && bound.add(group));
    absorb(entity, bound, unit -> true);
    groups.addAll(bound);
  }

  private static long obeyed(OwnedEntities entities) {
    return entities.entities().stream().mapToLong(one -> one.summary().constraintScore()).sum();
  }

  /** An entity that holds mentions which the decisions name. */
  private record AffectedEntity(
      StoredEntity entity, long bytes, List<SummaryRevision> withdrawals) {
    List<MoveUnit> remaining(SuperEntityWorker worker, Exchange exchange) {
      worker.subtractScore(entity);
      return SummaryRevision.remaining(entity, withdrawals, worker.model(), exchange);
    }
  }

  /**
   * Takes out the entities that are not sampled, the smallest first. One that gives up half of its
   * mentions is always sampled: they are in memory anyway, and its id may have to follow them.
   */
  private Deque<AffectedEntity> removeTooLarge(Map<Long, AffectedEntity> affected) {
    Deque<AffectedEntity> removed = new ArrayDeque<>();
    long left = context.settings().movableBytes();
    for (AffectedEntity one :
        affected.values().stream()
            .sorted(Comparator.comparingLong(AffectedEntity::bytes))
            .toList()) {
      left -= one.bytes;
      if (left < 0 && 2L * one.withdrawals.size() < one.entity.size()) {
        removed.add(affected.remove(one.entity.id()));
      }
    }
    return removed;
  }

  private UnpackedEntity ownSum(List<MoveUnit> units) {
    Summary sum = context.model().empty();
    units.forEach(unit -> sum.add(unit.summary()));
    return new UnpackedEntity(units, sum, false);
  }

  /** Moves the candidates that gain by it, or are bound to it, into the entity, the best first. */
  private static void absorb(
      UnpackedEntity entity, List<UnpackedEntity> candidates, Predicate<MoveUnit> mayJoin) {
    Summary sum = entity.summary();
    List<UnpackedEntity> bestFirst =
        candidates.stream()
            .filter(candidate -> candidate.units().stream().allMatch(mayJoin))
            .map(candidate -> Map.entry(-sum.gain(candidate.summary()), candidate))
            .sorted(Map.Entry.comparingByKey())
            .map(Map.Entry::getValue)
            .toList();
    for (UnpackedEntity candidate : bestFirst) {
      if ((sum.isBoundTo(candidate.summary()) || sum.gain(candidate.summary()) > 0)
          && !sum.mustStayApartFrom(candidate.summary())) {
        sum.add(candidate.summary());
        entity.units().addAll(candidate.units());
        candidates.remove(candidate);
      }
    }
  }

  private OwnedEntities search(
      List<List<MoveUnit>> start, boolean anneal, long center, WorkCounter work) {
    Model model = context.model();
    OwnedEntities entities =
        new OwnedEntities(
            model, start.stream().map(units -> UnpackedEntity.of(units, model)).toList());
    Sampler sampler =
        new Sampler(entities, context.settings().samplerSettings(), context.seed(center), work);
    if (anneal) {
      sampler.anneal();
    } else {
      sampler.enqueueAll();
    }
    sampler.finishGreedily();
    tryOriginalEntities(start, entities, sampler);
    sampler.finishGreedily();
    return entities;
  }

  /**
   * A collapsed entity keeps few of its keys, so the sampler may never propose to go back to it.
   */
  private static void tryOriginalEntities(
      List<List<MoveUnit>> start, OwnedEntities entities, Sampler sampler) {
    Long2IntMap lastUnit = new Long2IntOpenHashMap();
    for (int unit = 0; unit < entities.units(); unit++) {
      lastUnit.put(entities.unit(unit).entity(), unit);
    }
    int first = 0;
    for (List<MoveUnit> units : start) {
      for (long source :
          units.stream().mapToLong(MoveUnit::entity).distinct().limit(MAX_SOURCES).toArray()) {
        sampler.tryEdgeMoves(first, lastUnit.get(source), 0);
      }
      first += units.size();
    }
  }
}
