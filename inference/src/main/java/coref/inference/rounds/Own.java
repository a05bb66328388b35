package coref.inference.rounds;

import coref.inference.hierarchy.StoredEntity;
import coref.inference.rounds.Owner.SuperEntity;
import coref.inference.sampler.Sampler;
import coref.inference.stage.Mail;
import coref.inference.stage.Shard;
import coref.inference.stage.Stage;
import coref.inference.stage.Tally;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Samples each super-entity that was placed here. These entities have settled before, so the search
 * is greedy: the score only rises from round to round, and an id changes only for a reason.
 */
record Own(Context context) implements Stage {
  private static final int LARGE = 256;

  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    Outcomes.apply(context, shard, mail);
    Owner owner = new Owner(context, shard, mail);
    Visit.receive(mail).drain((host, visits) -> sample(host, visits, owner, tally));
    owner.report(tally);
  }

  private void sample(long host, List<Visit> visits, Owner owner, Tally tally) {
    // The host, if it stayed, comes first; then the visitors with the most to gain.
    visits.sort(
        Comparator.comparing((Visit visit) -> visit.row().length > 0)
            .thenComparing(Comparator.comparingLong(Visit::gain).reversed())
            .thenComparingLong(Visit::entity));
    boolean hosted = visits.get(0).row().length == 0;
    if (hosted && visits.size() == 1 && visits.get(0).otherKeys().length == 0) {
      return;
    }
    List<StoredEntity> entities = new ArrayList<>();
    LongSet probes = new LongOpenHashSet();
    for (Visit visit : visits) {
      entities.add(
          visit.row().length == 0
              ? owner.load(host)
              : context.entity(visit.entity(), visit.row(), owner.model()));
      probes.addAll(LongArrayList.wrap(visit.otherKeys()));
      if (!hosted) {
        probes.add(visit.key());
      }
      boolean waits = !hosted || visit.otherKeys().length > 0;
      if (waits && entities.get(entities.size() - 1).size() >= LARGE) {
        tally.add(Counts.LARGE_WAITING, 1);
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
      boolean followed = hosted && i > 0 && sampler.follow(first, 0, visits.get(i).key());
      // A lone mention that has joined its host has just been scored there.
      boolean settled = visits.get(i).row().length == 0 || (followed && parts == 1);
      for (int part = first; part < first + parts && !settled; part++) {
        sampler.reconsider(part);
      }
      first += parts;
    }
  }
}
