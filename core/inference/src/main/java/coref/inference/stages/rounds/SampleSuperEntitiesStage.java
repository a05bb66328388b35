package coref.inference.stages.rounds;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.inference.context.CounterNames;
import coref.inference.context.InferenceSettings;
import coref.inference.context.RoundContext;
import coref.inference.entities.StoredEntity;
import coref.inference.sampler.Sampler;
import coref.inference.superentities.SuperEntity;
import coref.inference.superentities.SuperEntityMember;
import coref.inference.superentities.SuperEntityWorker;
import coref.inference.updates.EntityUpdates;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Samples each super-entity that was placed here. These entities have settled before, so only gains
 * are kept: the score only rises from round to round, and an id changes only for a reason.
 */
record SampleSuperEntitiesStage(RoundContext context) implements Stage.MailDriven {
  private static final int LARGE_ENTITY_MENTIONS = 256;

  private static final Comparator<SuperEntityMember> CENTER_THEN_HIGHEST_GAIN =
      Comparator.comparing((SuperEntityMember member) -> !member.stays())
          .thenComparing(Comparator.comparingLong(SuperEntityMember::gain).reversed())
          .thenComparingLong(SuperEntityMember::entity);

  @Override
  public Channels channels() {
    return SuperEntityWorker.channels(context)
        .and(EntityUpdates.APPLYING)
        .reads(SuperEntityMember.CHANNEL)
        .sends(EntityUpdates.PAGE_REMOVALS);
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    EntityUpdates.apply(context, shard, exchange);
    SuperEntityWorker worker = new SuperEntityWorker(context, shard, exchange);
    exchange.forEachKey(
        SuperEntityMember.CHANNEL, (center, members) -> sample(center, members, worker, counters));
    worker.report(counters);
  }

  private void sample(
      long center, List<SuperEntityMember> members, SuperEntityWorker worker, Counters counters) {
    members.sort(CENTER_THEN_HIGHEST_GAIN);
    boolean hosted = members.get(0).stays();
    boolean expands = members.get(0).expands();
    if (hosted && members.size() == 1 && members.get(0).otherKeys().length == 0 && !expands) {
      return;
    }
    List<StoredEntity> entities = new ArrayList<>();
    LongSet probes = new LongOpenHashSet(4);
    for (SuperEntityMember member : members) {
      entities.add(
          member.stays()
              ? worker.load(center)
              : context.entity(member.entity(), member.row(), worker.model()));
      probes.addAll(LongArrayList.wrap(member.otherKeys()));
      if (!hosted && member.keys().length > 0) {
        probes.add(member.keys()[0]);
      }
      boolean waits = !hosted || member.otherKeys().length > 0;
      long size = entities.get(entities.size() - 1).size();
      if (waits && size >= LARGE_ENTITY_MENTIONS) {
        counters.add(CounterNames.LARGE_WAITING, size);
      }
    }
    SuperEntity group =
        expands
            ? worker.expandCenter(entities, members.get(0).expansion())
            : SuperEntity.of(center, entities, probes::contains);
    int units = group.start().stream().mapToInt(part -> part.units().size()).sum();
    worker.sample(
        group,
        context.settings().placement() == InferenceSettings.PlacementStrategy.EDGES
            ? sampler -> followEdges(sampler, members, entities, units)
            : Sampler::anneal);
  }

  /** The satellites have the last of the units, since an expansion changes the center's. */
  private static void followEdges(
      Sampler sampler, List<SuperEntityMember> members, List<StoredEntity> entities, int units) {
    if (members.size() == 1) {
      return;
    }
    boolean hosted = members.get(0).stays();
    int firstSatellite = hosted ? 1 : 0;
    int first = units;
    for (StoredEntity satellite : entities.subList(firstSatellite, entities.size())) {
      first -= satellite.units().size();
    }
    for (int i = firstSatellite; i < members.size(); i++) {
      int unitCount = entities.get(i).units().size();
      boolean followed = hosted && sampler.tryEdgeMoves(first, 0, members.get(i).keys()[0]);
      // A lone mention that has joined its center has just been scored there.
      boolean settled = followed && unitCount == 1;
      for (int unit = first; unit < first + unitCount && !settled; unit++) {
        sampler.enqueue(unit);
      }
      first += unitCount;
    }
  }
}
