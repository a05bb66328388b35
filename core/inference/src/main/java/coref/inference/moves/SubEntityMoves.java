package coref.inference.moves;

import coref.inference.moves.OwnedEntities.OwnedEntity;
import coref.model.Summary;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Moves a latent sub-entity: the units of one entity that share a blocking key, such as all the
 * filings from one address. They attract each other, so none of them would gain by leaving alone.
 */
public record SubEntityMoves(
    OwnedEntities entities,
    LocalBlockingIndex index,
    CandidateSampler candidates,
    SplittableRandom random,
    WorkCounter work) {

  /**
   * While annealing, each unit with the key stays behind with this probability, so that the move is
   * reversible.
   */
  private static final double STAY_PROBABILITY = 0.2;

  private static final int MAX_RANDOM_BLOCK_SIZE = 32;

  /** Proposes one of the unit's sub-entities, to one of its candidates, both at random. */
  public boolean proposeAtRandom(int unit, Move move) {
    int[] blocks = index.blocksOf(unit);
    int block = blocks.length == 0 ? -1 : blocks[random.nextInt(blocks.length)];
    if (block < 0 || index.members(block).length > MAX_RANDOM_BLOCK_SIZE) {
      return false;
    }
    OwnedEntity home = entities.entityOf(unit);
    IntList moving = unitsInBlock(home, block);
    int held = moving.size();
    moving.removeIf(holder -> holder != unit && random.nextDouble() < STAY_PROBABILITY);
    List<OwnedEntity> places = candidates.candidatesFor(unit, moving);
    boolean whole = moving.size() == home.units.size();
    if (whole ? places.isEmpty() : !places.contains(home)) {
      return false;
    }
    // Among the choices, the present entity stands for a new one.
    OwnedEntity chosen = places.get(random.nextInt(places.size()));
    OwnedEntity target = chosen == home ? null : chosen;
    int stayed = held - moving.size();
    int wouldStay = target == null ? 0 : unitsInBlock(target, block).size();
    Summary summary = entities.sum(moving);
    work.countProposal(summary.size());
    long delta =
        (target == null ? 0 : target.summary.gain(summary))
            - (whole ? 0 : home.summary.gainOfSubset(summary));
    double ratio = (wouldStay - stayed) * StrictMath.log(STAY_PROBABILITY);
    move.set(Move.Kind.SUB_ENTITY, moving, target, delta, ratio);
    return true;
  }

  /** Proposes the first of the unit's sub-entities that would be better off elsewhere. */
  public boolean proposeBetter(int unit, Move move) {
    OwnedEntity home = entities.entityOf(unit);
    IntList tried = new IntArrayList();
    for (int block : index.blocksOf(unit)) {
      IntList moving = unitsInBlock(home, block);
      boolean useful = moving.size() > 1 && moving.size() < home.units.size();
      if (useful && !tried.contains(moving.hashCode())) {
        tried.add(moving.hashCode());
        if (proposeBest(moving, candidates.candidatesFor(unit, moving), move) && move.delta > 0) {
          return true;
        }
      }
    }
    return false;
  }

  /** Proposes the best destination, which may be a new entity, for a proper subset of an entity. */
  public boolean proposeBest(IntList moving, List<OwnedEntity> places, Move move) {
    if (moving.isEmpty()) {
      return false;
    }
    OwnedEntity home = entities.entityOf(moving.getInt(0));
    if (moving.size() == home.units.size()) {
      return false;
    }
    work.countProposal(entities.size(moving));
    if (places.isEmpty() || (places.size() == 1 && places.get(0) == home)) {
      move.set(Move.Kind.SUB_ENTITY, moving, null, -entities.gainOfSubset(moving), 0);
      return true;
    }
    Summary summary = entities.sum(moving);
    OwnedEntity target = null;
    long best = 0;
    for (OwnedEntity place : places) {
      if (place != home) {
        work.countProposal(Math.min(summary.size(), place.summary.size()));
        long gain = place.summary.gainAbove(summary, best);
        if (gain > best) {
          best = gain;
          target = place;
        }
      }
    }
    move.set(Move.Kind.SUB_ENTITY, moving, target, best - home.summary.gainOfSubset(summary), 0);
    return true;
  }

  /** The entity's units that are in the block. */
  public IntList unitsInBlock(OwnedEntity entity, int block) {
    IntList holders = new IntArrayList();
    int[] members = index.members(block);
    if (members.length <= 4 * entity.units.size()) {
      for (int member : members) {
        if (entities.entityOf(member) == entity) {
          holders.add(member);
        }
      }
    } else {
      for (int i = 0; i < entity.units.size(); i++) {
        if (index.holds(entity.units.getInt(i), block)) {
          holders.add(entity.units.getInt(i));
        }
      }
      holders.sort(null);
    }
    work.addWork(holders.size() / 16);
    return holders;
  }
}
