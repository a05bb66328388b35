package coref.inference.stages.constraints;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.codec.ByteWriter;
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
 * <p>An entity that moves whole brings mentions that the plan does not know. The payloads have the
 * number of each "different" that this breaks, for {@link QueueBrokenStage}.
 *
 * @param samples false while moves are left, since sampling might undo a step
 */
record GatherBoundStage(RoundContext context, boolean samples) implements Stage.MailDriven {
  /** An entity, and the number of the one that the rest of it goes into. */
  private record Holder(StoredEntity entity, int target) {}

  private record Leaving(SummaryRevision removal, int target) {
    SummaryRevision addition() {
      return new SummaryRevision(false, removal.handle(), EntityIds.NONE, removal.summary());
    }
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    SuperEntityWorker worker = new SuperEntityWorker(context, shard, exchange);
    Model model = worker.model();
    Map<Long, List<Leaving>> byEntity = new HashMap<>();
    exchange.forEach(
        MessageChannels.EXTRACTED_MENTIONS,
        (center, in) ->
            byEntity
                .computeIfAbsent(in.fixed64(), absent -> new ArrayList<>())
                .add(
                    new Leaving(
                        new SummaryRevision(true, in.fixed64(), in.fixed64(), in.bytes()),
                        in.count())));
    exchange.forEachKey(
        MessageChannels.EXTRACTED_ENTITIES,
        in -> new Holder(context.entity(in.fixed64(), in.bytes(), model), in.count()),
        (center, holders) -> {
          Map<Integer, List<MoveUnit>> targets = new TreeMap<>();
          IntFunction<List<MoveUnit>> unitsOf =
              target -> targets.computeIfAbsent(target, absent -> new ArrayList<>());
          for (Holder holder : holders) {
            worker.subtractScore(holder.entity);
            List<Leaving> leaving = byEntity.getOrDefault(holder.entity.id(), List.of());
            List<SummaryRevision> removals = leaving.stream().map(Leaving::removal).toList();
            unitsOf
                .apply(holder.target)
                .addAll(SummaryRevision.remaining(holder.entity, removals, model, exchange));
            for (Leaving mention : leaving) {
              unitsOf
                  .apply(mention.target)
                  .addAll(
                      SummaryRevision.added(
                          holder.entity, List.of(mention.addition()), model, exchange));
            }
          }
          List<UnpackedEntity> start =
              targets.values().stream()
                  .filter(units -> !units.isEmpty())
                  .map(units -> UnpackedEntity.of(units, model))
                  .toList();
          start.forEach(entity -> reportBroken(entity, counters));
          SuperEntity group =
              new SuperEntity(
                  center,
                  holders.stream().map(Holder::entity).toList(),
                  start,
                  true,
                  SuperEntityWorker.ALL_KEYS);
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
      counters.addPayload(new ByteWriter().longs(broken).toBytes());
    }
  }
}
