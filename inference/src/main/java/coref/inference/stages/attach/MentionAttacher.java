package coref.inference.stages.attach;

import coref.inference.blocking.BlockingKeyUpdates;
import coref.inference.entities.StoredEntity;
import coref.inference.subentities.MoveUnit;
import coref.inference.subentities.SubEntityCollapser;
import coref.inference.subentities.UnpackedEntity;
import coref.inference.superentities.SuperEntity;
import coref.inference.superentities.SuperEntityMember;
import coref.inference.superentities.SuperEntityWorker;
import coref.model.Summary;
import coref.model.comparison.FixedPoint;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The commonest super-entity of a day: an old entity, and new mentions that would gain by joining
 * it. Each is a proposal whose exact delta the owner computes again, since others may have joined
 * first. If all gain and none contradicts, that needs only the entity's sum. Otherwise the sampler
 * takes the entity apart into its mentions, and may also split it. So it does when the size passes
 * a power of two, if some part is only loosely held.
 */
final class MentionAttacher {
  private static final Comparator<SuperEntityMember> BEST_FIRST =
      Comparator.comparingLong(SuperEntityMember::gain)
          .reversed()
          .thenComparingLong(SuperEntityMember::entity);

  /** If every part would cost this much to take away, the sampler hardly ever finds a split. */
  private static final long FIRM_HOLD = 5L * FixedPoint.NAT;

  private final StoredEntity host;
  private final List<SuperEntityMember> visits;
  private final List<MoveUnit> mentions = new ArrayList<>();
  private final SuperEntityWorker owner;

  /** The keys of the mentions' other edges: the host may now want to merge with their ends. */
  private final LongSet probes = new LongOpenHashSet(4);

  MentionAttacher(long host, List<SuperEntityMember> visits, SuperEntityWorker owner) {
    this.host = owner.load(host);
    this.visits = visits;
    this.owner = owner;
    visits.sort(BEST_FIRST);
    for (SuperEntityMember visit : visits) {
      mentions.add(visit.toArrival().toPart(owner.model()));
      probes.addAll(LongArrayList.wrap(visit.otherKeys()));
    }
  }

  /** Afterwards the host also probes by these keys, if it still holds them. */
  void run(long[] carriedOver) {
    probes.addAll(LongArrayList.wrap(carriedOver));
    if (carriedOver.length > 0 || !joinAll()) {
      sample();
    }
  }

  private boolean joinAll() {
    List<MoveUnit> parts = new ArrayList<>(host.parts());
    parts.addAll(mentions);
    long size = host.size() + mentions.size();
    if (!SubEntityCollapser.areFew(parts)) {
      return false;
    }
    Summary sum = host.ownSum();
    long dissent = sum.dissent();
    for (MoveUnit mention : mentions) {
      long apart = sum.score();
      sum.add(mention.summary());
      if (sum.score() <= apart || sum.dissent() > dissent) {
        return false;
      }
    }
    boolean resized = size > 2 && Long.highestOneBit(size) != Long.highestOneBit(host.size());
    if (resized && !holdsFirmly(sum, parts)) {
      return false;
    }
    owner.attach(host, mentions, new UnpackedEntity(parts, sum, false));
    // The index lists its rank under each key, so a new rank goes to all of them.
    boolean reranked = BlockingKeyUpdates.rank(size) != BlockingKeyUpdates.rank(host.size());
    LongSet keys = new LongOpenHashSet(MoveUnit.keysOf(reranked ? parts : mentions));
    if (!reranked) {
      visits.forEach(visit -> keys.removeAll(LongArrayList.wrap(visit.keys())));
    }
    keys.addAll(probes);
    owner
        .postings(host.id(), host.id(), sum.signature())
        .tell(
            BlockingKeyUpdates.Operation.HOLDS,
            keys.toLongArray(),
            BlockingKeyUpdates.rank(size),
            probes::contains);
    return true;
  }

  private static boolean holdsFirmly(Summary sum, List<MoveUnit> parts) {
    return parts.stream().allMatch(part -> sum.hold(part.summary()) >= FIRM_HOLD);
  }

  private void sample() {
    List<UnpackedEntity> start = new ArrayList<>(List.of(host.whole()));
    mentions.forEach(mention -> start.add(UnpackedEntity.of(mention)));
    owner.sample(
        new SuperEntity(host.id(), List.of(host), start, false, probes::contains),
        sampler -> {
          for (int i = 0; i < visits.size(); i++) {
            int part = host.parts().size() + i;
            if (!sampler.follow(part, 0, visits.get(i).keys()[0])) {
              sampler.reconsider(part);
            }
          }
        });
  }
}
