package coref.inference.stages.constraints;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Report;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.inference.context.RoundContext;
import coref.inference.entities.StoredEntity;
import coref.inference.sampler.Sampler;
import coref.inference.stages.constraints.SendHoldersStage.Holder;
import coref.inference.stages.constraints.SendHoldersStage.Leaving;
import coref.inference.subentities.MoveUnit;
import coref.inference.subentities.UnpackedEntity;
import coref.inference.superentities.SuperEntity;
import coref.inference.superentities.SuperEntityWorker;
import coref.inference.updates.EntityUpdates;
import coref.inference.updates.SummaryRevision;
import coref.model.Model;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;

/**
 * Puts the entities together as the {@link GatherPlan} has them. The sampling that follows lets the
 * mentions that no decision binds follow or leave.
 *
 * <p>An entity that moves whole brings mentions that the plan does not know. The reports have the
 * number of each "different" that this breaks, for {@link QueueBrokenStage}.
 *
 * @param samples false while moves are left, since sampling might undo a step
 */
record GatherBoundStage(RoundContext context, boolean samples) implements Stage.MailDriven {
  static final Report<long[]> BROKEN = Report.ofLongs("broken_decisions");

  @Override
  public Channels channels() {
    return SuperEntityWorker.channels(context)
        .sends(EntityUpdates.PAGE_REMOVALS)
        .reads(Holder.CHANNEL, Leaving.CHANNEL);
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    SuperEntityWorker worker = new SuperEntityWorker(context, shard, exchange);
    Model model = worker.model();
    Map<Long, List<Leaving>> byEntity = new HashMap<>();
    exchange.forEach(
        Leaving.CHANNEL,
        (center, mention) ->
            byEntity.computeIfAbsent(mention.entity(), absent -> new ArrayList<>()).add(mention));
    exchange.forEachKey(
        Holder.CHANNEL,
        (center, holders) -> {
          Map<Integer, List<MoveUnit>> targets = new TreeMap<>();
          IntFunction<List<MoveUnit>> unitsOf =
              target -> targets.computeIfAbsent(target, absent -> new ArrayList<>());
          List<StoredEntity> before = new ArrayList<>();
          for (Holder holder : holders) {
            StoredEntity stored = context.entity(holder.id(), holder.row(), model);
            before.add(stored);
            worker.subtractScore(stored);
            List<Leaving> leaving = byEntity.getOrDefault(stored.id(), List.of());
            List<SummaryRevision> removals = leaving.stream().map(Leaving::removal).toList();
            unitsOf
                .apply(holder.target())
                .addAll(SummaryRevision.remaining(stored, removals, model, exchange));
            for (Leaving mention : leaving) {
              unitsOf
                  .apply(mention.target())
                  .addAll(
                      SummaryRevision.added(stored, List.of(mention.addition()), model, exchange));
            }
          }
          List<UnpackedEntity> start =
              targets.values().stream()
                  .filter(units -> !units.isEmpty())
                  .map(units -> UnpackedEntity.of(units, model))
                  .toList();
          start.forEach(entity -> reportBroken(entity, counters));
          SuperEntity group =
              new SuperEntity(center, before, start, true, SuperEntityWorker.ALL_KEYS);
          if (samples) {
            worker.sample(group, Sampler::enqueueAll);
          } else {
            worker.storeUnchanged(group);
          }
        });
    worker.report(counters);
  }

  private static void reportBroken(UnpackedEntity entity, Counters counters) {
    long[] broken = entity.summary().constraints().broken().toArray();
    if (broken.length > 0) {
      counters.report(BROKEN, broken);
    }
  }
}
