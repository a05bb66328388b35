package coref.inference.stages.attach;

import coref.inference.context.Context;
import coref.inference.dataflow.Mail;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Sharding;
import coref.inference.dataflow.Stage;
import coref.inference.dataflow.Tally;
import coref.inference.entities.StoredEntity;
import coref.inference.sampler.Sampler;
import coref.inference.schema.Channels;
import coref.inference.schema.Resolution.Slice;
import coref.inference.schema.Tables;
import coref.inference.subentities.Part;
import coref.inference.subentities.Whole;
import coref.inference.superentities.Arrival;
import coref.inference.superentities.Owner;
import coref.inference.superentities.SuperEntity;
import coref.inference.superentities.Visit;
import coref.inference.updates.Revision;
import coref.inference.updates.Unsealing;
import coref.model.codec.ByteReader;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The first sampling of an epoch. New mentions join the old entities that {@link Route} has chosen,
 * and the other new mentions of each name are annealed into entities. Old entities are also looked
 * at if one of their mentions was revised, if the last epoch left them restless, or if it is their
 * turn to be reviewed under a new model.
 *
 * @param review which entities to review, or null
 */
public record Gather(Context context, Slice review) implements Stage {
  /** With no keys to probe by, an entity is sampled again, and then probes by all of its own. */
  private static final long[] RESAMPLE = {};

  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    Owner owner = new Owner(context, shard, mail);
    Long2ObjectMap<long[]> restless = restless(shard);
    LongSet reworked = new LongOpenHashSet();
    Unsealing.clear(shard);
    mail.byKey(
        Channels.REVISIONS,
        Revision::read,
        (entity, revisions) -> {
          restless.remove(entity);
          reworked.add(entity);
          revise(owner.load(entity), revisions, owner, mail);
        });
    mail.byKey(
        Channels.VISITS,
        Visit::read,
        (host, visits) -> {
          long[] keys = restless.get(host);
          if (reworked.contains(host) || (keys != null && keys.length == 0)) {
            // It will not be what they were scored against. They meet it in the next round, which
            // pairs no entities that were sampled under one key.
            long home = Sharding.beside(host, ~host);
            resolve(home, visits.stream().map(Visit::toArrival).toList(), owner);
          } else {
            restless.remove(host);
            new Attachment(host, visits, owner).run(keys == null ? new long[0] : keys);
          }
        });
    restless.long2ObjectEntrySet().forEach(e -> revisit(e.getLongKey(), e.getValue(), owner));
    mail.byKey(
        Channels.ARRIVALS, Arrival::read, (home, arrivals) -> resolve(home, arrivals, owner));
    owner.report(tally);
  }

  /** The entities to look at again, and by which keys. */
  private Long2ObjectMap<long[]> restless(Shard shard) {
    Long2ObjectMap<long[]> restless = new Long2ObjectRBTreeMap<>();
    shard.scan(
        Tables.RESTLESS,
        (entity, row) -> {
          restless.put(entity, row.length == 0 ? RESAMPLE : new ByteReader(row).longs());
          return true;
        });
    if (!restless.isEmpty()) {
      shard.clear(Tables.RESTLESS);
    }
    if (review != null) {
      long first = shard.sharding().firstKey(shard.index());
      long span = shard.sharding().lastKey(shard.index()) - first;
      shard.scan(
          context.tables().entities(),
          first + review.first(span),
          first + review.last(span),
          (entity, row) -> {
            restless.put(entity, RESAMPLE);
            return true;
          });
    }
    return restless;
  }

  /** A revised mention starts alone, since it may have become someone else's. */
  private static void revise(StoredEntity entity, List<Revision> all, Owner owner, Mail mail) {
    owner.discount(entity);
    List<Part> remaining = Revision.remaining(entity, all, owner.model(), mail);
    List<Whole> start = new ArrayList<>();
    if (!remaining.isEmpty()) {
      start.add(Whole.of(remaining, owner.model()));
    }
    List<Part> placed = Revision.placed(entity, all, owner.model(), mail);
    placed.forEach(part -> start.add(Whole.of(part)));
    SuperEntity group = new SuperEntity(entity.id(), List.of(entity), start, true, Owner.ALL_KEYS);
    if (placed.stream().anyMatch(part -> part.summary().isBlank())) {
      owner.keep(
          group); // A mention enters the quarantine, perhaps since sampling this entity fails.
    } else {
      owner.sample(group, Sampler::reconsiderAll);
    }
  }

  private void revisit(long id, long[] keys, Owner owner) {
    StoredEntity entity = owner.load(id);
    if (entity == null) {
      return; // A decision has retired it after it was left restless.
    }
    if (keys.length > 0) {
      owner.probe(entity, id, new LongOpenHashSet(keys)::contains);
      return;
    }
    if (review != null && Unsealing.isDoubtfulAfterRefit(entity.parts())) {
      owner.unseal(entity.parts());
    }
    owner.sample(SuperEntity.of(id, List.of(entity), Owner.ALL_KEYS), Sampler::reconsiderAll);
  }

  private static void resolve(long home, List<Arrival> arrivals, Owner owner) {
    List<Part> mentions = new ArrayList<>(arrivals.size());
    arrivals.forEach(arrival -> mentions.add(arrival.toPart(owner.model())));
    mentions.sort(Comparator.comparingLong(Part::handle));
    List<Whole> singletons = Sampler.lineUp(mentions);
    owner.sample(
        new SuperEntity(home, List.of(), singletons, false, Owner.ALL_KEYS), Sampler::place);
  }
}
