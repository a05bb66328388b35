package coref.inference.stages.attach;

import coref.inference.context.RoundContext;
import coref.inference.dataflow.Counters;
import coref.inference.dataflow.Exchange;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Sharding;
import coref.inference.dataflow.Stage;
import coref.inference.entities.StoredEntity;
import coref.inference.sampler.Sampler;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MessageChannels;
import coref.inference.schema.ResolutionState.Slice;
import coref.inference.subentities.MoveUnit;
import coref.inference.subentities.UnpackedEntity;
import coref.inference.superentities.NewMention;
import coref.inference.superentities.SuperEntity;
import coref.inference.superentities.SuperEntityMember;
import coref.inference.superentities.SuperEntityWorker;
import coref.inference.updates.SubEntityExpander;
import coref.inference.updates.SummaryRevision;
import coref.model.codec.ByteReader;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The first sampling of an epoch. New mentions join the old entities that {@link
 * RouteMentionsStage} has chosen, and the other new mentions of each name are annealed into
 * entities. Old entities are also looked at if one of their mentions was revised, if the last epoch
 * left them restless, or if it is their turn to be reviewed under a new model.
 *
 * @param review which entities to review, or null
 */
public record InitialClusteringStage(RoundContext context, Slice review) implements Stage {
  /** With no keys to probe by, an entity is sampled again, and then probes by all of its own. */
  private static final long[] RESAMPLE = {};

  @Override
  public void run(Shard shard, Exchange mail, Counters tally) {
    SuperEntityWorker owner = new SuperEntityWorker(context, shard, mail);
    Long2ObjectMap<long[]> restless = restless(shard);
    LongSet reworked = new LongOpenHashSet();
    SubEntityExpander.clear(shard);
    mail.byKey(
        MessageChannels.REVISIONS,
        SummaryRevision::read,
        (entity, revisions) -> {
          restless.remove(entity);
          reworked.add(entity);
          revise(owner.load(entity), revisions, owner, mail);
        });
    mail.byKey(
        MessageChannels.VISITS,
        SuperEntityMember::read,
        (host, visits) -> {
          long[] keys = restless.get(host);
          if (reworked.contains(host) || (keys != null && keys.length == 0)) {
            // It will not be what they were scored against. They meet it in the next round, which
            // pairs no entities that were sampled under one key.
            long home = Sharding.beside(host, ~host);
            resolve(home, visits.stream().map(SuperEntityMember::toArrival).toList(), owner);
          } else {
            restless.remove(host);
            new MentionAttacher(host, visits, owner).run(keys == null ? new long[0] : keys);
          }
        });
    restless.long2ObjectEntrySet().forEach(e -> revisit(e.getLongKey(), e.getValue(), owner));
    mail.byKey(
        MessageChannels.ARRIVALS,
        NewMention::read,
        (home, arrivals) -> resolve(home, arrivals, owner));
    owner.report(tally);
  }

  /** The entities to look at again, and by which keys. */
  private Long2ObjectMap<long[]> restless(Shard shard) {
    Long2ObjectMap<long[]> restless = new Long2ObjectRBTreeMap<>();
    shard.scan(
        InferenceTables.RESTLESS,
        (entity, row) -> {
          restless.put(entity, row.length == 0 ? RESAMPLE : new ByteReader(row).longs());
          return true;
        });
    if (!restless.isEmpty()) {
      shard.clear(InferenceTables.RESTLESS);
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
  private static void revise(
      StoredEntity entity, List<SummaryRevision> all, SuperEntityWorker owner, Exchange mail) {
    owner.discount(entity);
    List<MoveUnit> remaining = SummaryRevision.remaining(entity, all, owner.model(), mail);
    List<UnpackedEntity> start = new ArrayList<>();
    if (!remaining.isEmpty()) {
      start.add(UnpackedEntity.of(remaining, owner.model()));
    }
    List<MoveUnit> placed = SummaryRevision.placed(entity, all, owner.model(), mail);
    placed.forEach(part -> start.add(UnpackedEntity.of(part)));
    SuperEntity group =
        new SuperEntity(entity.id(), List.of(entity), start, true, SuperEntityWorker.ALL_KEYS);
    if (placed.stream().anyMatch(part -> part.summary().isBlank())) {
      owner.keep(
          group); // A mention enters the quarantine, perhaps since sampling this entity fails.
    } else {
      owner.sample(group, Sampler::reconsiderAll);
    }
  }

  private void revisit(long id, long[] keys, SuperEntityWorker owner) {
    StoredEntity entity = owner.load(id);
    if (entity == null) {
      return; // A decision has retired it after it was left restless.
    }
    if (keys.length > 0) {
      owner.probe(entity, id, new LongOpenHashSet(keys)::contains);
      return;
    }
    if (review != null && SubEntityExpander.isDoubtfulAfterRefit(entity.parts())) {
      owner.unseal(entity.parts());
    }
    owner.sample(
        SuperEntity.of(id, List.of(entity), SuperEntityWorker.ALL_KEYS), Sampler::reconsiderAll);
  }

  private static void resolve(long home, List<NewMention> arrivals, SuperEntityWorker owner) {
    List<MoveUnit> mentions = new ArrayList<>(arrivals.size());
    arrivals.forEach(arrival -> mentions.add(arrival.toPart(owner.model())));
    mentions.sort(Comparator.comparingLong(MoveUnit::handle));
    List<UnpackedEntity> singletons = Sampler.lineUp(mentions);
    owner.sample(
        new SuperEntity(home, List.of(), singletons, false, SuperEntityWorker.ALL_KEYS),
        Sampler::place);
  }
}
