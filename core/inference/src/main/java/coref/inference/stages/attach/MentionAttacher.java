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
 * Attaches new mentions to the old entity that they would gain by joining: the commonest
 * super-entity of a day.
 *
 * <p>Each mention is a proposal whose exact delta the owner computes again, since others may have
 * joined first. If all gain and none contradicts the entity, that needs only the entity's summary.
 * Otherwise the entity is unpacked and sampled, and may also be split. It is sampled too when its
 * size passes a power of two, if one of its units is only weakly attached.
 */
final class MentionAttacher {
  private static final Comparator<SuperEntityMember> BEST_FIRST =
      Comparator.comparingLong(SuperEntityMember::gain)
          .reversed()
          .thenComparingLong(SuperEntityMember::entity);

  /** If every unit would cost this much to take away, the sampler hardly ever finds a split. */
  private static final long MIN_COHESION = 5L * FixedPoint.NAT;

  private final StoredEntity center;
  private final List<SuperEntityMember> members;
  private final List<MoveUnit> mentions = new ArrayList<>();
  private final SuperEntityWorker worker;

  /**
   * The keys of the mentions' other edges: the entity may now gain by merging with those
   * candidates.
   */
  private final LongSet probeKeys = new LongOpenHashSet(4);

  MentionAttacher(long center, List<SuperEntityMember> members, SuperEntityWorker worker) {
    this.center = worker.load(center);
    this.members = members;
    this.worker = worker;
    members.sort(BEST_FIRST);
    for (SuperEntityMember member : members) {
      mentions.add(member.toNewMention().toUnit(worker.model()));
      probeKeys.addAll(LongArrayList.wrap(member.otherKeys()));
    }
  }

  /** Afterwards the center also probes by these keys, if it still holds them. */
  void run(long[] carriedOver) {
    probeKeys.addAll(
        LongArrayList.wrap(BlockingKeyUpdates.writtenOut(carriedOver, center.units())));
    if (carriedOver.length > 0 || !attachAll()) {
      sample();
    }
  }

  private boolean attachAll() {
    List<MoveUnit> parts = new ArrayList<>(center.units());
    parts.addAll(mentions);
    long size = center.size() + mentions.size();
    if (!SubEntityCollapser.areBelowLimit(parts)) {
      return false;
    }
    Summary sum = center.mutableSummary();
    long conflicts = sum.conflictingMentions();
    for (MoveUnit mention : mentions) {
      long apart = sum.score();
      sum.add(mention.summary());
      if (sum.score() <= apart || sum.conflictingMentions() > conflicts) {
        return false;
      }
    }
    boolean resized = size > 2 && Long.highestOneBit(size) != Long.highestOneBit(center.size());
    if (resized && !isCohesive(sum, parts)) {
      return false;
    }
    worker.attach(center, mentions, new UnpackedEntity(parts, sum, false));
    // The index lists its rank under each key, so a new rank goes to all of them.
    boolean reranked = BlockingKeyUpdates.rank(size) != BlockingKeyUpdates.rank(center.size());
    LongSet keys = new LongOpenHashSet(MoveUnit.keysOf(reranked ? parts : mentions));
    if (!reranked) {
      members.forEach(member -> keys.removeAll(LongArrayList.wrap(member.keys())));
    }
    keys.addAll(probeKeys);
    worker
        .keyUpdates(center.id(), center.id(), sum.signature())
        .sendAll(
            BlockingKeyUpdates.Operation.UPSERT,
            keys.toLongArray(),
            BlockingKeyUpdates.rank(size),
            probeKeys::contains);
    return true;
  }

  private static boolean isCohesive(Summary sum, List<MoveUnit> parts) {
    return parts.stream().allMatch(part -> sum.gainOfSubset(part.summary()) >= MIN_COHESION);
  }

  private void sample() {
    List<UnpackedEntity> start = new ArrayList<>(List.of(center.unpacked()));
    mentions.forEach(mention -> start.add(UnpackedEntity.of(mention)));
    worker.sample(
        new SuperEntity(center.id(), List.of(center), start, false, probeKeys::contains),
        sampler -> {
          for (int i = 0; i < members.size(); i++) {
            int part = center.units().size() + i;
            // If an earlier mention keeps it out, any key may lead to the part that is its own.
            if (!sampler.tryEdgeMoves(part, 0, members.get(i).keys())) {
              sampler.enqueue(part);
            }
          }
        });
  }
}
