package coref.inference.stages.rounds;

import coref.inference.context.Context;
import coref.inference.context.Counts;
import coref.inference.context.Settings;
import coref.inference.dataflow.Mail;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.dataflow.Tally;
import coref.inference.entities.StoredEntity;
import coref.inference.sampler.Sampler;
import coref.inference.schema.Channels;
import coref.inference.superentities.Owner;
import coref.inference.superentities.SuperEntity;
import coref.inference.superentities.Visit;
import coref.inference.updates.Outcomes;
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
record Own(Context context) implements Stage {
  private static final int LARGE = 256;

  private static final Comparator<Visit> HOST_THEN_KEENEST =
      Comparator.comparing((Visit visit) -> !visit.stays())
          .thenComparing(Comparator.comparingLong(Visit::gain).reversed())
          .thenComparingLong(Visit::entity);

  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    Outcomes.apply(context, shard, mail);
    Owner owner = new Owner(context, shard, mail);
    mail.byKey(Channels.VISITS, Visit::read, (host, visits) -> sample(host, visits, owner, tally));
    owner.report(tally);
  }

  private void sample(long host, List<Visit> visits, Owner owner, Tally tally) {
    visits.sort(HOST_THEN_KEENEST);
    boolean hosted = visits.get(0).stays();
    if (hosted && visits.size() == 1 && visits.get(0).otherKeys().length == 0) {
      return;
    }
    List<StoredEntity> entities = new ArrayList<>();
    LongSet probes = new LongOpenHashSet(4);
    for (Visit visit : visits) {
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
        tally.add(Counts.LARGE_WAITING, size);
      }
    }
    owner.sample(
        SuperEntity.of(host, entities, probes::contains),
        context.settings().placement() == Settings.Placement.EDGES
            ? sampler -> followEdges(sampler, visits, entities, hosted)
            : Sampler::anneal);
  }

  private static void followEdges(
      Sampler sampler, List<Visit> visits, List<StoredEntity> entities, boolean hosted) {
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
