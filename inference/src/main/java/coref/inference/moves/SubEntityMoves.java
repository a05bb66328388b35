package coref.inference.moves;

import coref.inference.moves.OwnedEntities.OwnedEntity;
import coref.model.Summary;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Moves a latent sub-entity: the parts of one entity that share a key, such as all the filings from
 * one address. They hold each other in place, so none of them would leave alone.
 */
public record SubEntityMoves(
    OwnedEntities entities,
    LocalBlockingIndex index,
    CandidateSampler destinations,
    SplittableRandom random,
    WorkCounter effort) {

  /** While annealing, a holder of the key stays behind this often, so that there is a way back. */
  private static final double STAYS = 0.2;

  private static final int LARGEST_RANDOM_BLOCK = 32;

  /** Proposes one of the part's sub-entities, to one of its candidates, both at random. */
  public boolean proposeAtRandom(int part, Move move) {
    int[] blocks = index.blocksOf(part);
    int block = blocks.length == 0 ? -1 : blocks[random.nextInt(blocks.length)];
    if (block < 0 || index.members(block).length > LARGEST_RANDOM_BLOCK) {
      return false;
    }
    OwnedEntity home = entities.entityOf(part);
    IntList moving = holders(home, block);
    int held = moving.size();
    moving.removeIf(holder -> holder != part && random.nextDouble() < STAYS);
    List<OwnedEntity> places = destinations.of(part, moving);
    boolean whole = moving.size() == home.parts.size();
    if (whole ? places.isEmpty() : !places.contains(home)) {
      return false;
    }
    // Standing alone takes the present entity's place among the choices.
    OwnedEntity chosen = places.get(random.nextInt(places.size()));
    OwnedEntity target = chosen == home ? null : chosen;
    int stayed = held - moving.size();
    int wouldStay = target == null ? 0 : holders(target, block).size();
    Summary summary = entities.sum(moving);
    effort.score(summary.size());
    long delta =
        (target == null ? 0 : target.summary.gain(summary))
            - (whole ? 0 : home.summary.hold(summary));
    double ratio = (wouldStay - stayed) * StrictMath.log(STAYS);
    move.set(Move.Kind.SUB_ENTITY, moving, target, delta, ratio);
    return true;
  }

  /** Proposes the first of the part's sub-entities that would be better off elsewhere. */
  public boolean proposeBetter(int part, Move move) {
    OwnedEntity home = entities.entityOf(part);
    IntList tried = new IntArrayList();
    for (int block : index.blocksOf(part)) {
      IntList moving = holders(home, block);
      boolean useful = moving.size() > 1 && moving.size() < home.parts.size();
      if (useful && !tried.contains(moving.hashCode())) {
        tried.add(moving.hashCode());
        if (proposeBest(moving, destinations.of(part, moving), move) && move.delta > 0) {
          return true;
        }
      }
    }
    return false;
  }

  /** Proposes the best of the places, or standing alone, for some but not all of an entity. */
  public boolean proposeBest(IntList moving, List<OwnedEntity> places, Move move) {
    if (moving.isEmpty()) {
      return false;
    }
    OwnedEntity home = entities.entityOf(moving.getInt(0));
    if (moving.size() == home.parts.size()) {
      return false;
    }
    Summary summary = entities.sum(moving);
    effort.score(summary.size());
    OwnedEntity target = null;
    long best = 0;
    for (OwnedEntity place : places) {
      if (place != home) {
        effort.score(Math.min(summary.size(), place.summary.size()));
        long gain = place.summary.gainAbove(summary, best);
        if (gain > best) {
          best = gain;
          target = place;
        }
      }
    }
    move.set(Move.Kind.SUB_ENTITY, moving, target, best - home.summary.hold(summary), 0);
    return true;
  }

  /** The entity's parts that are in the block. */
  public IntList holders(OwnedEntity entity, int block) {
    IntList holders = new IntArrayList();
    int[] members = index.members(block);
    if (members.length <= 4 * entity.parts.size()) {
      for (int member : members) {
        if (entities.entityOf(member) == entity) {
          holders.add(member);
        }
      }
    } else {
      for (int i = 0; i < entity.parts.size(); i++) {
        if (index.holds(entity.parts.getInt(i), block)) {
          holders.add(entity.parts.getInt(i));
        }
      }
      holders.sort(null);
    }
    effort.spend(holders.size() / 16);
    return holders;
  }
}
