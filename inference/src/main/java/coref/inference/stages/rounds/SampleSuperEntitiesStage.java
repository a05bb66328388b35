package coref.inference.stages.rounds;

import coref.inference.context.CounterNames;
import coref.inference.context.InferenceSettings;
import coref.inference.context.RoundContext;
import coref.inference.dataflow.Counters;
import coref.inference.dataflow.Exchange;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.entities.StoredEntity;
import coref.inference.sampler.Sampler;
import coref.inference.schema.MessageChannels;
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
record SampleSuperEntitiesStage(RoundContext context) implements Stage {
  private static final int LARGE = 256;

  private static final Comparator<SuperEntityMember> HOST_THEN_KEENEST =
      Comparator.comparing((SuperEntityMember visit) -> !visit.stays())
          .thenComparing(Comparator.comparingLong(SuperEntityMember::gain).reversed())
          .thenComparingLong(SuperEntityMember::entity);

  @Override
  public void run(Shard shard, Exchange mail, Counters tally) {
    EntityUpdates.apply(context, shard, mail);
    SuperEntityWorker owner = new SuperEntityWorker(context, shard, mail);
    mail.byKey(
        MessageChannels.VISITS,
        SuperEntityMember::read,
        (host, visits) -> sample(host, visits, owner, tally));
    owner.report(tally);
  }

  private void sample(
      long host, List<SuperEntityMember> visits, SuperEntityWorker owner, Counters tally) {
    visits.sort(HOST_THEN_KEENEST);
    boolean hosted = visits.get(0).stays();
    if (hosted && visits.size() == 1 && visits.get(0).otherKeys().length == 0) {
      return;
    }
    List<StoredEntity> entities = new ArrayList<>();
    LongSet probes = new LongOpenHashSet(4);
    for (SuperEntityMember visit : visits) {
      entities.add(
          visit.stays()
              ? owner.load(host)
              : context.entity(visit.entity(), visit.row(), owner.model()));
      probes.addAll(LongArrayList.wrap(visit.otherKeys()));
      if (!hosted && visit.keys().length > 0) {
        probes.add(visit.keys()[0]);
      }
      boolean waits = !hosted || visit.otherKeys().length > 0;
      long size = entities.get(entities.size() - 1).size();
      if (waits && size >= LARGE) {
        tally.add(CounterNames.LARGE_WAITING, size);
      }
    }
    owner.sample(
        SuperEntity.of(host, entities, probes::contains),
        context.settings().placement() == InferenceSettings.PlacementStrategy.EDGES
            ? sampler -> followEdges(sampler, visits, entities, hosted)
            : Sampler::anneal);
  }

  private static void followEdges(
      Sampler sampler,
      List<SuperEntityMember> visits,
      List<StoredEntity> entities,
      boolean hosted) {
    if (visits.size() == 1) {
      return;
    }
    int first = 0;
    for (int i = 0; i < visits.size(); i++) {
      int parts = entities.get(i).parts().size();
      boolean followed = hosted && i > 0 && sampler.follow(first, 0, visits.get(i).keys()[0]);
      // A lone mention that has joined its host has just been scored there.
      boolean settled = visits.get(i).stays() || (followed && parts == 1);
      for (int part = first; part < first + parts && !settled; part++) {
        sampler.reconsider(part);
      }
      first += parts;
    }
  }
}
